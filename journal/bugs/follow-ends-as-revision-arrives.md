# `get --follow --latest` could end just as a revision arrived

**How it showed.** `a_revision_that_is_still_on_its_way_is_waited_for` failed once on a loaded machine, with exit 1. It passed in 24 further runs.

**Cause.** Each pass asks for the plan's revisions, and then for its tasks. A revision that came between the two had stopped the old task, and its successor was not listed. So nothing seemed left to hope for.
We first suspected the new refusal of results whose plan has not arrived, but the follower waits for that.

**Fix.** Before it ends, the follower asks for the revisions again, and goes on if they have changed.

**Test.** `so_is_one_that_comes_between_two_of_a_followers_questions` in crates/corvid/tests/planner/reacting/folders.rs holds the second question in a relay. It failed before, with the same exit code. The first failure kept no output, so that it had this cause is likely, and not certain.

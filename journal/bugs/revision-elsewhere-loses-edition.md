# A gather that was revised away from its home lost its edition

A tester that is a model saw no edition come, though the home had three of four inputs.

**Cause.** The revising node was a revision's only home, and an edition takes only what is on a home.

**Fix.** A revision starts with the homes of the plan that it corrects, unless it changes `home`, and with those of any other plan whose gather it takes along. Retired nodes are left out.

**Test.** `a_home_still_makes_its_editions_after_a_revision_on_another_node` in crates/core/tests/nodes/revisions/times.rs failed without the fix.

**Cost.** All of a revision's results travel to each of those homes, and each makes its own edition.

**A second cause.** A home made no edition if another had made one, however short. It now makes its own the first time that a start looks at that time, unless
the other has as much. `a_short_edition_of_the_revising_node_does_not_keep_the_home_from_making_its_own` failed without that.

**Wrong guess.** The first rule held only within ten seconds of the time, so a home that was off made none: `a_home_that_is_late_for_an_edition_makes_its_own_too`.
Now a home that restarts within a sol of the time makes one more edition if more inputs have come.

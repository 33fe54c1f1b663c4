# `--latest` served a redo that was built on a replaced result

A tester that is a model redid a map while a cut-off rover revised its mesh for the second time. `get --latest` gave the old map, and exited 0.

**Cause.** `Versions::check` took every tag in a redo's inputs for one that a planner had written.

**Fix.** It asks `inputs_as_written`, as revisions do, and the ancestry of a redo includes the plan that it repeats.

**Test.** `a_redo_that_crosses_a_second_revision_of_its_input_is_outdated` failed without the fix. The script is tests/bugs/outdated-redo-passes-for-latest.

**Cost.** None. A node that lacks the original still takes the tags for named.

# A task that was named like a redo lost the version that it named

A tester that is a model saw a revision swap `mesh@TAG` in the task `baseline/map` of plan `baseline`, because another plan had a task `map`.

**Cause.** Nothing marks a redo, so `origins` told one by its name and inputs.

**Fix.** It must also have the kind and the arguments of the original. This is a partial fix: a task that a planner writes with all of these alike looks just like a redo. Only a mark in the plan would tell them apart. That changes the format, and was not tried.

**Test.** `a_task_that_is_only_named_like_a_redo_keeps_its_version` failed without the fix. The script is tests/bugs/namesake-loses-named-version.

**Cost.** None. For the rest, `a_task_that_is_written_just_like_a_redo_keeps_its_version` is expected to fail.

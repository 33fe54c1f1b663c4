# `get --latest` refused a task that names an old version, if it was written like a redo

A model found it, and [its script](../../tests/bugs/namesake-is-refused-as-outdated/README) showed it on real nodes.

**Cause.** `Versions::check` took it for a redo, since [the fix of outdated redos](outdated-redo-passes-for-latest.md).

**Fix.** [A redo records its tags](namesake-loses-named-version.md), and nothing is guessed.

**Test.** `a_task_that_is_written_just_like_a_redo_keeps_its_version` also checks that the task is current.

**Cost.** None beyond that key.

# A revision postponed another plan's gather

A tester that is a model saw a gather wait five sols after a plan that it does not read was revised.

**Cause.** `restore_inputs` moved it into a revision whose `start` lay ahead.

**Fix.** A gather comes along only if the revision would not delay it.

**Test.** `a_revision_that_is_ahead_holds_back_no_gather_of_another_plan` in crates/core/tests/nodes/revisions/times.rs failed without the fix.

**Cost.** That gather's editions do not cover the reader that has moved to the revision.

# A redo of a plan that had not begun ran at once

A tester that is a model saw its editions and deadlines come sols early.

**Cause.** A redo kept only its plan's `home`.

**Fix.** It also starts when that plan or repeat does, if that is ahead.

**Test.** `a_redo_keeps_a_start_that_is_ahead` in crates/core/tests/nodes/revisions/times.rs failed without the fix.

**Cost.** None.

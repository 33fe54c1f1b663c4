# unwritten-listing-exits-0

**Found by** a tester that is a model, on real nodes. It shows at a728b13 too.

**How it showed.** `corvid ls --unsaved > list` exited 0 on a full disk, with an empty list.

**Cause.** `TabWriter::flush` does not flush the buffer below it. That was flushed as it was dropped, and the error was lost.

**Fix.** The table flushes both. No other command uses `TabWriter`.

**Test.** One more case in `each_command_prints_one_value_and_keeps_its_code_when_nobody_reads`, in `crates/corvid/tests/planner/scripts.rs`.

**Cost.** None.

# memory-limit-ends-with-main-thread

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** A program whose main thread had called `pthread_exit` held 300 MB under a limit of 100 MB.

**Cause.** `/proc/PID` shows no memory once the first thread has ended, and that was read as 0.

**Fix.** `Process::folder` gives the folder of a live thread. The checks of descriptors use it too.

**Options that lost, and where else I looked.** Files from `memfd_create` that are not mapped were not counted either,
and now are.

**Test.** In `crates/runner/tests/tasks`: `memory_counts_without_a_first_thread_or_a_mapping`.

**Cost.** Each check of memory lists the processes' descriptors, within the same 2% of a core.

# no-inotify-watch-stops-tasks

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [suspension-cuts-accepted-output](suspension-cuts-accepted-output.md), which caused it.

**How it showed.** A node whose user had no inotify watch left ran no task whose output is standard output.

**Cause.** The warden could do without an inotify instance, but took a refused watch for an error.

**Fix.** Either lack puts the first try under the listener. Nothing backs the listener up then, so it fails the run itself on an opening that it refuses, and
knows the folder of descriptors by any path, such as `../dev/fd`. Such a run waits for all its processes. If one is left at the time limit, that is the node's fault.

**Test.** `standard_output_needs_no_inotify_watch` in crates/runner/tests/tasks/outputs.rs, which failed before. The case of an opening that the listener
misses, in `a_program_that_cannot_be_given_its_output_again_is_told_the_way_out`, now uses `openat2`, since its path is no longer missed.

**Cost.** On such a node, [a signal can interrupt](signal-interrupts-held-opening.md) any program's openings, and a truncation of standard output through `openat2` is not seen.

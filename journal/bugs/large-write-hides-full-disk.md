# large-write-hides-full-disk

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [suspension-cuts-accepted-output](suspension-cuts-accepted-output.md).

**How it showed.** `dd bs=4M` failed for lack of room on ext4, its script removed a scratch file and exited 0, and 16 of 40 MiB were accepted.

**Cause.** A disk counted as full below 1 MiB, and ext4 takes back up to 2 MiB of a write that fails.

**Fix.** It counts as full below 4 MiB, or a sixteenth of a smaller disk.

**Test.** The second case of `a_run_on_a_full_disk_gives_no_result` in crates/runner/tests/tasks/outputs.rs failed before.

**Cost.** No task runs in the last 4 MiB.

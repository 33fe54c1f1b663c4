# full-disk-cuts-accepted-output

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** The disk was full for 1.5 s while a shell loop printed. A result with 250,274 of 400,000 lines was
accepted.

**Cause.** Only the program saw the failed writes, and the warden looked at the disk only after a run that had failed.

**Fix.** The warden writes standard output itself, so it sees each error. For files that the program writes, each patrol
and the end of the run look at the free room, and give the run up as the node's fault if under 1 MiB is left. That holds
for scratch files too, since an output can be built from a cut one.

**Options that lost, and where else I looked.** Linux does not tell a supervisor of a failed write, short of tracing
each call or serving the folder through FUSE. So a disk that goes from over 1 MiB free to full and back between two
patrols, 100 ms apart, is missed if the program also ignores the error on a file of its own. Quotas and I/O errors on
such files are not seen either.

Later fixes [made standard output a file again](suspension-cuts-accepted-output.md), and caught
[a task that fills and frees the disk itself](own-scratch-hides-full-disk.md).

**Test.** In `crates/runner/tests/tasks`: `a_run_on_a_full_disk_gives_no_result`.

**Cost.** One `statvfs` in each patrol. A run that wrote nothing while the disk was full is repeated too.

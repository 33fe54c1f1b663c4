# A put bound a file that was open behind a FUSE share

**Found by** a tester that is a model, with [a script](../../tests/bugs/put-binds-open-file-on-fuse-share/README).

**How it showed.** A camera held a frame open on a file server. A put through the share bound 1,000 of 6,000 bytes for good, from the command and from Python.

**Cause.** A read lease was trusted on every file system but NFS and SMB. On FUSE the local kernel grants it without asking the server.

**Fix.** The list is turned round: a granted lease, and a file's times, count only on file systems that are known to be local. Any other file is watched for 10 seconds, since a server's clock may be years behind.

**Test.** `a_lease_clears_a_file_only_on_a_local_file_system`, Python's `test_a_file_rests_though_its_time_is_set_back_or_it_is_on_a_share`, and the script, which CI runs.

**Cost.** Each put from a share, or from any FUSE disk, takes 10 seconds more, however old the file. All files of a folder or of one pass of `--each` are watched together, but a loop of single puts pays each time.

**What lost.** Trusting a share's times if they are a day old would spare most of that. But a camera with no clock dates everything in 1970.

**What is left.** An overlay counts as local, or every put in a container would wait. There the kernel misses a writer that has only a mapping left, and a rest would not show it either, since such writes need not change the times.
Python outside Linux cannot name the file system, and still goes by the times. A writer that pauses for longer than the rest [cannot be seen](whole-or-cut.md).

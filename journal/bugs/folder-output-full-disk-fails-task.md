# folder-output-full-disk-fails-task

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** A sound task with a folder output of 40 MB failed for good while the disks had 65 MB free, and stayed
failed.

**Cause.** Every error in packing was blamed on the task, and the half archive was deleted before the warden looked at
the disk. A full disk in storing a file reached the core without the output's size.

**Fix.** In packing and unpacking, only errors of names and modes are the task's. A full disk in packing or storing
becomes `Event::NoRoom`, with twice the output's size, since the output is on the disk twice for a moment. The core
excuses the run once it has that room.

**Options that lost, and where else I looked.** Reporting the plain size would have a node with room for one copy run
the task again without end.

**Test.** In `crates/runner/tests/tasks`: `a_run_on_a_full_disk_gives_no_result`. It covers the runner; the path through
the core is shown only by the tester's script.

**Cost.** An output of over half of a node's whole room that met a full disk is not excused on that node until it
restarts.

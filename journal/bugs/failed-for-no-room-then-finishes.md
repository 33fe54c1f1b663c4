# failed-for-no-room-then-finishes

**Found by** a tester that is a model, on real nodes.

**How it showed.** A cut-off team's disks were nearly full, and an output did not fit on three of them. `wait` exited 1. At the next contact the disks drained, and the task was accepted.

**Cause.** Such runs count until their node has room, and the rule for `failed` did not look at why a run had failed.

**Fix.** A task waits if it would have an attempt left without them, and `why` says so. A run whose output would not fit on its node's empty disk is marked, and still counts.

**Test.** `a_task_that_lacked_only_room_waits_for_it` in crates/core/tests/nodes/dead_ends.rs failed before.

**Two holes in it,** which the next tester showed. I had taken more off the empty disk than an output must leave free (`too-large-output-fails-then-finishes`). And a node excused only its last such run of a task, so that the task
waited for room that had come (`waits-for-room-on-empty-disk`). The second case of that test, and `a_task_fails_by_itself_once_its_only_host_has_room`, failed before.

**A third,** from the tester after that (`foreign-file-fails-task-then-finishes`). The empty disk was taken to be what the file system had free, so another program's file made an output seem too large for good.
It now goes by the node's `storage` alone. The third case of that test failed before.

**Cost.** Where room never comes, as on a file system that is smaller than `storage`, `wait` goes on until its `--timeout`.

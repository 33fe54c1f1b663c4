# A lost run counted as too large, on the word of an estimate

Closed by [confirming unsure runs](../decisions/confirming-unsure-runs.md).

**Found by** a tester that is a model, on real nodes. The fix of [one-crash-makes-task-evict-its-input](one-crash-makes-task-evict-its-input.md) widened an older fault.

**How it showed.** A task read 12 MB and wrote 1 MB on a rover of 22 MB, with an `output_size` of 11 MB. Its warden was killed. The run was written down as having had no room, and was
never excused. Three such runs failed the task. With no fault, `why` said that such a task "cannot fit on any node", while it only waited for an input.

**Cause.** Both took the estimate for the size of the output.

**Fix.** Only a measured output can be too large. The first two lost runs are excused whatever the estimate. `why` says that a task fits no node only if its inputs alone do not,
or once a run has measured its output.

**The option that lost.** Ignoring the estimate altogether. A task whose runs are lost to a disk that is full for a day would then fail, where it now waits. So from the third loss on,
a run is taken to have lacked room if the corrected estimate does not fit now, but would on the empty node. That cause is still a guess, since the core is not told why a run was lost.

**Tests.** `the_first_lost_runs_are_excused_whatever_the_estimate_of_the_output` and `an_estimate_can_make_a_task_that_is_often_lost_wait_but_not_fail` in
crates/core/tests/nodes/failures.rs, and `a_generous_estimate_does_not_hide_what_a_task_waits_for` in crates/sim/tests/sim/cramped.rs. All failed without the fix.

**Cost.** A task that really fills the file system as it runs has two more runs before it moves on. If its estimate can never fit and it has one host, it fails only after the retrial, as a lost task.

**A fault of this fix.** The case `output-fits-nowhere` then took ten runs, where nine are allowed. So once a task has been lost on several nodes, an estimate that is more than the whole disk counts again.
`a_task_whose_output_fits_no_disk_is_given_up_within_nine_runs` in crates/sim/tests/sim/cramped.rs has such a task.

**What is left.** The guess can be wrong. `a_task_that_is_often_lost_finishes_though_its_estimate_is_generous` in crates/core/tests/nodes/failures.rs is expected to fail.

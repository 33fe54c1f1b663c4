# reset-clock-runs-future-repeats

**Found by** a tester that is a model, on real nodes at d5aee4c0.

**How it showed.** On sol 20 a lander restarted in a cut with its clock near the epoch, and took a daily plan. Once it was outvoted, 21 repeats ran at once and were accepted.

**Cause.** A standing plan is dated for good by the clock of the node that takes it, even if that node's disk shows the clock to be wrong.

**Fix, in part.** A node doubts its clock if its disk or a neighbour contradicts it, and none of them bears it out. It then dates a standing plan no earlier than the time on its disk, plus its uptime.
Meanwhile its profile keeps the last time that it trusted. Otherwise a second restart would find the wrong time on the disk, and believe it.

**A wrong turn.** The first fix refused the plan while the clock was in doubt. That covered every case below, but a cut-off node must take plans, and the swarm said so (seeds 3000000008 and 2460000089, among others).
Letting the simulated planner ask again only excused the refusal. Both were undone.

**The second fix.** Nothing tells the node how long it was off, but once its clock is corrected it knows how long ago it took the plan. A header's date can only fall,
and other nodes would run a misdated repeat at once. So while the doubt lasts the node makes each repeat only as it begins, and then gives the next its true date.
A file can also give the first repeat a mission time, which no clock changes. Refusing a file without one was rejected for the reason above.

**The third fix.** A node that restarted before it met another forgot when it took the plan. It now stores how long it has run since, and how long its wall clock says that it was off. A clock that keeps its error times a stop rightly.
One that went back counts the stop as nothing. So does one whose stop would date the plan before the time that was then on the disk.

**The fourth fix.** A second model restored a backup that had that record, with the clock set forward. In 9 of 24 scripted histories the whole fleet then ran up to ten repeats early, though it had the true date.
A peer's clock ends the doubt before its news comes, and headers come before definitions. So the node dated the plan anew, or made its repeats again by the old date, and a date can only fall.
It now waits until it has caught up, and takes the date from the header of any later repeat. Until then a repeat falls due only by the clock that dated the plan, or by running time if the disk did.
`a_restored_backup_does_not_date_a_standing_plan_again` and the test after it have those histories.

**What no rule can tell.** If the clock changes during a stop, nothing has timed that stop: no other node knew the start, and the disk and the new reading are the same after a minute as after a sol.
The repeats are then late by the stop. They are early only if the clock was not behind the disk, and was then set forward, which looks just like a long stop. A restored node that meets nobody cannot tell that either. `submit` warns. An archive, or a fleet's only other node, goes by its own clock.
`known_issue_it_is_kept_over_a_stop_in_which_the_clock_is_corrected` is expected to fail.

**Test.** `a_reset_clock_makes_no_repeat_early_after_a_stop_of_sols` and `a_fast_clock_makes_no_repeat_late` in crates/core/tests/nodes/wall_clocks.rs failed before.
`a_fast_clock_makes_no_repeat_late_though_its_node_restarts_before_it_is_outvoted` was the expected failure, and the test after it has stops and corrections.

**Cost.** On a node whose clock is behind its disk, the first repeat waits until the clock is corrected. A node that has only letters hands no repeat out ahead while it is in doubt.

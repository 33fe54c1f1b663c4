# reset-clock-runs-future-repeats

**Found by** a tester that is a model, on real nodes at d5aee4c0.

**How it showed.** On sol 20 a lander restarted in a cut with its clock near the epoch, and took a daily plan. Once it was outvoted, 21 repeats ran at once and were accepted.

**Cause.** A standing plan is dated for good by the clock of the node that takes it, even if that node's disk shows the clock to be wrong.

**Fix, in part.** A node doubts its clock if its disk or a neighbour contradicts it, and none of them bears it out. It then dates a standing plan no earlier than the time on its disk, plus its uptime.
Meanwhile its profile keeps the last time that it trusted. Otherwise a second restart would find the wrong time on the disk, and believe it.

**A wrong turn.** The first fix refused the plan while the clock was in doubt. That covered every case below, but a cut-off node must take plans, and the swarm said so (seeds 3000000008 and 2460000089, among others).
Letting the simulated planner ask again only excused the refusal. Both were undone.

**Still open.** Nothing tells the node how long it was off, so after a reset the repeats are early by that time, plus the age of its last profile. A clock that is ahead still makes them late.
A whole fix must date the plan again once the clock is corrected. An archive, or a fleet's only other node, goes by its own clock.

**Test.** `a_reset_clock_dates_a_standing_plan_by_its_disk_however_often_it_restarts` in crates/core/tests/nodes/wall_clocks.rs.
Beside it, `a_reset_clock_makes_no_repeat_early_after_a_stop_of_sols` is expected to fail.

**Cost.** On a node whose clock is behind its disk, the first repeat waits until the clock is corrected.

A plan that is taken under a fast clock has late repeats. `a_fast_clock_makes_no_repeat_late` is expected to fail.

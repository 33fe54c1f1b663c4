# wrong-wall-runs-repeats-early

**Found by** a tester that is a model (operator), on real nodes at a728b13.

**How it showed.** A home restarted with its clock ten days ahead, and met one node before the others. Tomorrow's repeat ran at once, and was accepted for good.

**Cause.** A start took a repeat for begun by its own clock, before it had met anyone, and one neighbour cannot outvote that. Witnesses voted on whatever was saved.

**Fix.** Beginning or making a repeat goes by *sure time*: mission time, but no later than either the disk or the neighbours bear out. The disk bears out four hours past
the node's last profile, so a quick restart waits for nobody. A tied vote sides with the slower clock. A node that meets nobody trusts its own after 30 minutes, because a
lone rover must run its repeats. So witnesses also hold back their votes until the repeat has begun for them.

**The option that lost.** Always taking the slower of two clocks. A pair in which one was reset to the past would then never begin a repeat again.

**What is left.** A lone node with a wrong clock runs early after those 30 minutes. Its results are provisional until their time, so the repeat can still be cancelled.

**Test.** `a_wrong_wall_clock_gets_no_repeat_accepted_before_it_begins` in crates/sim/tests/sim/standing/timing.rs.

**A report that did not reproduce.** In one recorded run, a rover ran a repeat an hour early while its wall clock was a day slow and a lander's a day fast.
`a_slow_rover_runs_no_repeat_early_for_meeting_a_fast_lander` plays that with random links, restarts and pauses, and with either lander as the fast one. The rover ran
nothing early in 300 seeds, of which the test keeps eight. By reading, it would follow the fast clock only if a second one agreed. It was not tried again on real nodes.

**Cost.** A node that was off for hours begins a new repeat only when it meets another, or after 30 minutes.

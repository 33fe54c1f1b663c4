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

**Cost.** A node that was off for hours begins a new repeat only when it meets another, or after 30 minutes.

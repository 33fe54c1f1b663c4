# fast-clock-outranks-later-orders

**Closed** by [An undoing names what it undoes](../decisions/undoing-names-what-it-undoes.md).

**It is open, and no rule can close it.** A tester that is a model read it in the code.

**How it shows.** A cut-off rover starts with its wall clock three hours fast, and takes a `cancel`. An hour later a lander takes a `retry`. When they meet, the task is cancelled.

**Cause.** An order outranks all that its node has heard of. Of two that are given apart, the later by mission time holds, and a node that has met nobody has only its wall clock for that.

**Why it cannot be fixed.** Take a second history, in which the rover's clock is right, it was switched off for three hours, and the cancel really came later. If the rover restarts once more and its clock is then right,
every disk and every message is the same in both histories. So any rule is wrong in one of them. Dating an order by the time that the disk bears out only moves the error to rovers that were switched off.

**What bounds it.** A node corrects its clock by its neighbours' before it dates an order. An order that is given after the wrong one has arrived outranks it.

Between a pin and an unpin this [can lose data](wrong-clock-loses-pin.md), so an unpin errs towards keeping.

**Test.** `known_issues::a_later_order_outranks_one_that_was_given_under_a_fast_clock` in crates/core/tests/nodes/orders.rs is expected to fail.

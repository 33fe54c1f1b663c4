# A release froze the landers once a standing plan had often been paused

**Found by** a tester that is a model, on real nodes with no fault.

**How it showed.** A standing plan was cancelled and retried 60 times. A release of 10,000 unrelated frames then kept both landers from answering for over a minute.

**Cause.** For each released item, a node worked out which repeats it had yet to make. That went over every retry, for each over every later gap, and for each over all orders.

**Fix.** The repeats to make are one set of ranges, worked out in one pass over the orders. It is kept until an order comes, a repeat is made or a period ends.

**Test.** `a_release_is_carried_out_though_a_standing_plan_has_had_many_pauses` in crates/sim/tests/sim/standing.rs. It checks no time, and shows the bug only by not ending.

**Cost.** None.

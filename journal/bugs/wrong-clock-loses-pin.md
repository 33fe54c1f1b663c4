# wrong-clock-loses-pin

**Closed** by [An undoing names what it undoes](../decisions/undoing-names-what-it-undoes.md).

**It is fixed for an unpin under a fast clock, and open for a pin under a wrong one.** A model found it, in reading
[fast-clock-outranks-later-orders](fast-clock-outranks-later-orders.md) again.

**How it showed.** A cut-off rover started with its wall clock three hours fast, and took an unpin. Ten minutes later a lander took a pin of that name.
When they met the unpin won, and a release deleted every copy. On real nodes the data is kept if the clock is right.

**Cause.** Pins and unpins were both dated by the node's own wall clock, if no neighbours had outvoted that.

**Wrong guess.** That nothing can be done, since no rule can tell which order was later. A rule can still choose which way to err, and only one way deletes data.

**Fix.** An unpin is dated by `least_time`: the time that the neighbours bear out, siding with the slower clocks in a tie. On a start that has met nobody, that is only the start's own age.
It outranks the orders that its node has heard of, as before. No format changes.

**The option that lost.** `sure_time` believes any clock after half an hour alone, and an earlier start may have left the wrong time on the disk.

**The same mistake elsewhere.** A `cancel` also lets released inputs go, and is still dated by the wall clock. So it can outrank a later `retry`, whose released inputs then go.

**Tests.** `an_unpin_under_a_fast_clock_ends_the_pin_before_it_and_not_the_one_after` in crates/core/tests/nodes/orders.rs failed before.
`an_unpin_ends_an_earlier_pin_across_a_cut_once_its_node_has_met_another` shows the cost.

**Cost.** An unpin may not end an earlier pin that its node has not heard of, if the node has met no other since it started, or its neighbours' clocks are slow. It must then be given again.

## What is left

A later pin still loses to an unpin that its node has not heard of in these cases:

- The pin is given on a cut-off node whose clock is slow.
- The unpin ends a pin that was given under a fast clock, and so must be dated above that.
- Most of the unpinning node's neighbours are fast too, or the clocks differ by less than the five minutes that are tolerated.

The mirror of the fix does not exist: a node that has met nobody has no upper bound on the time, and a pin that is dated early loses to more unpins.
Having every unpin end only the pins that it had heard of would mend the first and third case, but no unpin would then cross a cut. The second needs an entry for each writer, where a page has one for each name. That is a new format.

`known_issues::a_pin_under_a_slow_clock_outranks_an_earlier_unpin` and `known_issues::a_later_pin_outranks_the_unpin_of_a_pin_under_a_fast_clock` in the same file are expected to fail.

# A skip did not spread to a far basin's plan

A tester that is a model (power cuts, large fleets and clients) found it on real nodes: 130 nodes, ten landers in a row, all links up. With 128 nodes it does not show.

**How it showed.** A seal in basin 1 skipped `mesh/1`. Its readers at lander-10 waited for ever, until someone asked that lander
about the upstream plan.

**Cause.** The skip is in the upstream plan's tokens. A node took that plan when one of its results came, and a skipped task has none.

**Fix.** A node that has an unfinished plan's tokens takes every plan that may make one of its inputs, whichever definition comes
first (`follow_suppliers`, `follow_around`). It is part of the rule in [far-nodes-serve-work-on-withdrawn](far-nodes-serve-work-on-withdrawn.md).
`Plan::may_read_from` compares templates, as the lending of urgency did and now does through it.

**Options that lost.** Sending skips to all, like withdrawals: skips are ordinary, so most plans would reach the whole fleet.
Comparing outlines alone: large plans of all basins share prefixes such as `mesh/`, with the same effect.

**Test.** `a_skip_spreads_to_a_far_basin_s_plan_whichever_is_heard_of_first` in `sim/tests/sim/basins.rs` failed before.

**Cost.** A plan with a far reader is crossing from when the reader is submitted. Between a table and a plan of templates only the
outlines can be compared, so a node may follow a plan that it does not need.

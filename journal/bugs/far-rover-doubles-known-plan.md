# A far rover made a second plan of a file whose plan it listed

A tester that is a model (power cuts, large fleets and clients) found it on real nodes: 130 nodes, ten landers in a row, all links up. With 128 nodes it does not show.

**How it showed.** A file without `witnesses` finished in basin 1. A rover in basin 10 listed the plan, was given the same file, and
made a second plan. Each home served its own bytes for the one task.

**Cause.** `find_plan` looks among definitions, and the rover had only the header. It then chose its own basin's witnesses, which
the id covers.

**Fix.** [K10's rule](k10-one-file-two-plans.md) gives both the same id, and the rover now
[has the definition](far-nodes-serve-work-on-withdrawn.md). A plan stored by an earlier release may have other witnesses, and its
header can come before its definition. So `submit` also tries the witnesses of each header of that name against the id. That last
path has no test of its own.

**Test.** `one_file_is_one_plan_at_both_ends_whether_or_not_they_are_in_touch` in `sim/tests/sim/basins.rs` failed before. The cost
is in those two entries.

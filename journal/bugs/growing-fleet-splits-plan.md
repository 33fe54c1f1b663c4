# A small fleet that grew could make two plans of one file

**Found by** reading, as what [K10](k10-one-file-two-plans.md)'s fix left open.

**How it showed.** A fleet of three gained a fourth node, which joined the default witnesses. Nodes with the old and the new fleet file then gave one plan file two ids.

**Cause.** The first witnesses did two jobs. They are part of the id, so they must not change. They also set the size of each term, so they had to grow.

**Fix.** The default witnesses are founders only. Once the fleet has four nodes, their terms are seated like any full panel's. A lone founder is joined by the next node, since one witness can open no term,
so the plan that it would have made alone can never have a second accepted result.

**Wrong guess.** I first held that founders alone would leave a fleet of two unable to lose either, for good. That is true only of the first term. I also designed a hand-over in two phases, with plans refused in between, which is not needed.

**The same mistake elsewhere.** `can_open_term` trusted any panel that had ever opened a term, though retirements may have left that term too few members. Such a plan was taken and waited for ever. It now asks the open term.

**Tests.** `a_fleet_that_began_with_three_nodes_keeps_its_first_witnesses` in crates/deploy/tests/init.rs failed before. Both tests in crates/core/tests/nodes/founders.rs failed with only the choice of founders changed.

**Cost.** If one of two founders is lost before the fleet has four nodes, plans must name their witnesses, and `submit` gives the line once the node is retired. A plan that names exactly the founders of a grown fleet shares their larger terms.

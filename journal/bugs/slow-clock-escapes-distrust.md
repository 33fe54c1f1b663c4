# A slow clock escaped a `distrust`

**Found by** a tester that is a model, with [a script](../../tests/bugs/slow-clock-escapes-distrust/README).

**How it showed.** A distrusted rover restarted three hours slow. Its wrong results passed for older than the order.

**Cause.** Its stamps were held against another node's clock.

**Fix.** A result is no older than its plan. A node that knows of its fault stamps nothing earlier, and one whose clock is behind its disk gives no stamp, which leaves the result in doubt. [The design](../decisions/doubts.md) has the rest.

**Test.** `later_results_are_flagged_and_earlier_ones_are_not_under_any_twists`, in crates/sim/tests/sim/distrusts.rs, with `SlowClock`.

**Cost.** None. A cut-off node still escapes if it has not heard the order, has an older plan, and is slow by less than its disk can show.

# A rover whose power is cut was never checked

**Found by** a tester that is a model, with [a script](../../tests/bugs/sleeping-rover-never-checked/README).

**How it showed.** It made about 20 wrong results in each wake, and after ten wakes none was flagged.

**Cause.** Its count toward the 50 reached the disk only at a clean stop, or after three hours. Others checked only nodes that had checked themselves.

**Fix.** A record of the node's own has the card and the routine checks that are due, and is at most a minute behind. Others check any node whose card they have, and remember until then that a check is owed. [The design](../decisions/doubts.md) has the rest.

**Test.** `a_node_that_wavers_is_found_however_often_its_power_is_cut`, in crates/sim/tests/sim/checks.rs.

**Cost.** One small write a minute while the node makes results.

**Wrong guess.** A draw by a hash of the task needs no memory, but misses a node for 180 results once in 40 times, and still loses a check that is due at the cut.

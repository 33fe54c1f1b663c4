# Checks worked back only seven sols

**Found by** a tester that is a model, with [a script](../../tests/bugs/doubts-stop-at-seven-sols/README).

**How it showed.** Of a rover that had spoilt every run for 12 sols, the 8 oldest results were never flagged, and `nodes` counted none in doubt.

**Cause.** Every look read all filed plans since the fault, so the looks were bounded to seven sols. The answer for one task had no such bound.

**Fix.** Filed plans are read once for each change of a fault, 16 in a step. Later looks read only those with results in doubt. [The design](../decisions/doubts.md) has the rest.

**Test.** `checks_work_back_through_any_number_of_sols`, in crates/sim/tests/sim/distrusts.rs.

**Cost.** While a node stays faulty, each start of any node reads the plans that were filed since.

# old-seals-freeze-fleet-at-submit

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** With 3,600 old seals, each node stood still for 39 to 71 s as it took up a plan of 200,000 rows, none of whose inputs was under a seal.

**Cause.** A plan's outline is too short to tell one sol from another, so every seal was a candidate, and each was held against all of the table's inputs.

**Fix.** `Plan::inputs_in` takes all the candidates at once, and makes one pass over the plan. A template is tried only against the folders that its
first text allows.

**Elsewhere.** The check that no output is under a seal had the same shape, and now uses `outputs_in`. The test's plan has outputs beside the seals for that reason.

**Test.** `a_plan_of_rows_costs_the_same_after_many_seals` in crates/core/tests/nodes/seals/cost.rs compares processor time with one seal and with 3,600. It was 19 times as much.

**Cost.** None.

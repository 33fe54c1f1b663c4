# Tasks with 16 outputs stalled their nodes for seconds

**Found by** a tester that is a model, with [a script](../../tests/bugs/many-outputs-stall-node/README).

**Cause.** A step reviewed 50,000 duties, and each had the names of all outputs of its process spelled and looked up.

**Fix.** Outputs whose blocks stand as the planner wrote them are found by arithmetic. A duty counts toward the step once for each output.

**Test.** `of_tasks_with_many_outputs` in crates/core/tests/growth/steps.rs. One in crates/formats/tests/inputs/outputs.rs compares the arithmetic with the names.

**Cost.** Such a plan is queued in up to 16 times as many steps.

**Left.** Tables, revisions and editions still go by names. A cancel still ends such duties one by one, in one step.

# cancelled-twin-plan-blocks-reader

**Found by** a tester that is a model (planner), on real nodes at a728b13. Its script showed it in only 1 of 7 later runs.

**How it showed.** Two plans made one name, and one was cancelled. A third plan's task never asked for the other's accepted result, and `why` blamed the cancelled one.

**Cause.** A node puts off asking for a name until its maker has a result, and took the plan with the lowest id for the maker.

**Fix.** It asks at once if several other plans make the name, and as soon as the one that it waits for is cancelled or has failed. `why` goes by the maker that has come furthest.

**Test.** `a_task_asks_for_its_input_though_one_plan_that_makes_it_is_cancelled` in crates/core/tests/nodes/names/verdicts.rs cancels each of the two in turn, so no id can hide it.

**Cost.** Such names are asked for before they exist.

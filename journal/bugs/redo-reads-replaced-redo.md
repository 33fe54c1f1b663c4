# A redo read a replaced result of an earlier redo

A tester that is a model saw `redo --reading` give a map the wrong library again.

**Cause.** Inputs from an earlier redo were not passed through `current`, and that redo's revisions were not searched for.

**Fix.** Both are done.

**Test.** `a_redo_reads_what_has_replaced_the_result_of_an_earlier_redo` in crates/corvid/tests/planner/reacting/revisions.rs failed without the fix.

**Cost.** None.

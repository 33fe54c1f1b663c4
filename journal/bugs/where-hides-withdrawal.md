# `where` left a result unmarked on a node that lacks it

**Found by** a tester that is a model, with [a script](../../tests/bugs/where-hides-withdrawal/README).

**How it showed.** A withdrawn or replaced result showed as accepted, though `tasks` on the same node had the mark.

**Cause.** `Elsewhere` had the task's state and none of its marks.

**Fix.** It has `withdrawn`, `replaced` and `outdated`, from the function that every read asks.

**Test.** `a_node_that_lacks_a_result_marks_it_all_the_same`.

**Cost.** Three more fields in a lookup.

# A gather got no edition without the input of its priority

A tester that is a model saw no edition of a gather whose priority came from a name that a seal had ruled out.

**Cause.** `Plan::edition` required every finding, though that of a priority has no bearing on the result.

**Fix.** It requires only that of `when`. Without the other, the edition's task has the priority `least`, and the input is not listed as lacking.

**Test.** `a_gather_gets_an_edition_without_the_input_of_its_priority` failed without the fix. The script is tests/bugs/sealed-out-priority-stops-editions.

**Cost.** None.

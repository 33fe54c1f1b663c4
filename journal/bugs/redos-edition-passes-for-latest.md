# An outdated edition of a redo passed for the latest

A tester that is a model found it by reading.

**Cause.** An edition knew the tags that a revision had added to its inputs, but not those of a redo.

**Fix.** It takes over [what its plan records](namesake-loses-named-version.md).

**Test.** `an_edition_of_a_redo_is_outdated_unless_it_names_the_version_that_is_replaced`.

**Cost.** None. An edition of a plan without such keys keeps its id.

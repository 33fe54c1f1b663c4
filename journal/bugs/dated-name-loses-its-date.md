# An input lost the date in its name, which was taken for a revision's tag

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/dated-name-loses-its-date/README) tells how it showed.

**Cause.** The runner took any `@` with eight hexadecimal digits for a tag.

**Fix.** The runner leaves names alone. The node takes off the tags of the task's plan, and those of each plan that made one of its inputs, which the input's lineage names. Raw data has none.

**Wrong guess.** Only to delete the guess hid the extension from a plan that spells out `a.png@5c1f09ab`.

**Test.** `jobs::an_input_loses_only_the_tag_that_a_revision_gave_it` in crates/core/tests/nodes, which failed before. The runner's test of names now has a date where it had a tag.

**Cost.** One more look-up for each input that has an `@`.

**What is left.** If a result has come before its plan, its name is still judged by its looks. `try` knows only the tags of the plan that it is given.

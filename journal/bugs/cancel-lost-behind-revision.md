# A cancel was lost while a revision was on its way

**How it showed.** A tester that is a model ran [the record](../runs/record-of-0.7.0.md) with seed 11101. One node revised a plan, and another
was given a cancel just afterwards. It answered with 0 tasks, and the revision's three tasks ran and were accepted. The manual says that such an order passes on to the new tasks.

**Wrong guesses.** A repeated cancel of cancelled tasks does pass on, and so does one in a cut. None of 36 cases with earlier revisions, and gaps of 0 to 100 ms, showed it.

**Cause** (read, and the script agrees). A revision's news has two parts: the tokens of the replaced tasks, which it closes, and its own file. A file of over 32 kB
follows the tokens, over later contacts if need be. In between, a node cannot resolve the order to the new tasks, and `fact_of` in
crates/core/src/node/plans/orders.rs writes nothing into the closed ones. So nothing is left to pass on. By reading, `retry` and `amend` are lost in the same way.

**Fix.** A replaced task [keeps the order for its heir](../decisions/rounds-are-one-class.md#orders-in-the-gap), as it does with one that crossed the revision. The count is that of the tasks as the heirs begin, and the author is recorded.
`--latest` answers `not_here` while tokens say that a task is replaced and no known revision does.

**Tests.** `orders_reach_a_revision_of_which_only_the_tokens_have_come` in crates/core/tests/nodes/revisions/orders.rs covers cancel, retry and amend, and failed before. So did [the script](../../tests/bugs/cancel-lost-behind-revision/README).

**Cost.** Like any order that crosses a revision, it misses the tasks that the revision adds, and counts those that it drops.

# A cancel is lost while a revision is on its way (open)

**How it showed.** A tester that is a model ran [the record](../runs/record-of-0.7.0.md) with seed 11101. One node revised a plan, and another
was given a cancel just afterwards. It answered with 0 tasks, and the revision's three tasks ran and were accepted. The manual says that such an order passes on to the new tasks.

**Wrong guesses.** A repeated cancel of cancelled tasks does pass on, and so does one in a cut. None of 36 cases with earlier revisions, and gaps of 0 to 100 ms, showed it.

**Cause** (read, and the script agrees). A revision's news has two parts: the tokens of the replaced tasks, which it closes, and its own file. A file of over 32 kB
follows the tokens, over later contacts if need be. In between, a node cannot resolve the order to the new tasks, and `fact_of` in
crates/core/src/node/plans/orders.rs writes nothing into the closed ones. So nothing is left to pass on. By reading, `retry` and `amend` are lost in the same way.

**A likely fix,** which was not tried: refuse the order as `catching_up` while it names a replaced task whose revision the node lacks.

**Test.** [The script](../../tests/bugs/cancel-lost-behind-revision/README) is expected to fail, and did in 4 of 4 runs. 0.6.0 has the bug too.

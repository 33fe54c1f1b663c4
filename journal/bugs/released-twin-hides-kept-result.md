# released-twin-hides-kept-result

**Found by** a tester that is a model (record), on real nodes at a728b13.

**How it showed.** Two plans accepted the same bytes under one name, and one result was released. No node would serve the other by name, ever.

**Cause.** A name that several plans accepted was read only on a node that had all of their results. No comparison was ever recorded.

**Fix.** A node that finds two plans' results equal, from their bytes or their [prints](late-mismatch-never-flagged.md), publishes that (`ledger/twins`). One copy is then enough on any node.

**Options that lost.** Serving any copy while neither task is flagged would give out differing bytes until they happen to be compared. The pairs of equal runs in a task's cell cannot hold it, since a run's
id means nothing in another task, and abridging drops them.

**Test.** `a_result_stays_readable_though_its_equal_twin_has_been_released` in crates/core/tests/nodes/names/verdicts.rs.

**Cost.** A new shard in disk format 1.5 and wire version 5, a few ranges for each batch that has twins.

# Steps of the node's thread

**The problem.** No step may grow with a plan, and each such stall had been found by a tester, one at a time.

**The test.** crates/core/tests/growth/steps.rs plays each kind of order at two sizes, on a node, on a peer and at a start, and compares the longest steps. It weighs a step by its allocations.
A counter in `Effort` lost, since it counts only what somebody thought of. Allocations found at once that skipped names were spelled in a second place. They miss work that allocates nothing, so bytes.rs beside it counts bytes.

## Figures

These are single runs of three real nodes on a host with a load of 60 to 80. *Before* is a release build of b518101f, and *after* a test build, so its times are too high. A stall is the longest wait for an answer.

| Case | Before | After | Change |
| --- | --- | --- | --- |
| A seal that leaves out 2,000,000 inputs | 13.2 s, 1,159 MB | 0.3 s, 61 MB | [Turns](../bugs/seal-that-skips-fills-memory.md) |
| 20,000,000 ready tasks | 2,402 MB | 71 MB | [Sets of runs](../bugs/ready-tasks-fill-memory.md) |
| Their cancel | 5.0 s | 0.1 s | With sets of runs alone it took 13.4 s. Long runs now end at once |
| 300 `why` of a gather of 200,000 | 3.1 s | 1.1 s | At most 16 are under way. That has no test |
| Landers that hold four such gathers | Their threads were 70% busy for two minutes | 0.5 s, and 11% busy | Each status of a peer had all inputs looked up again. The list of their packs now lasts a millisecond for each input |

## What is left

- **A submission** places all its tasks in one step: 1 s for 20,000,000. **A wide gather's inputs** are gone through in one step. Both have a test that is expected to fail.
- **Those four gathers had not begun after four minutes.** Their rover had drained its inputs, and was fetching them again. It answered within 1.5 s, but its thread was 65% busy, mostly with searches of its book for each name.
  Whether it would have ended was not found out.
- A node decodes a table in one step, and a start decodes all that are open or wait: 7 s for twelve sols of rows.
- Revisions that cost more each, and a burst of 2,000,000 items, were not measured again. [Their](costs-of-plans-that-grew.md) [pages](stores-that-keep-pace.md) stand.

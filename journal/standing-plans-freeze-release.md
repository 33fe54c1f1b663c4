# A release froze the landers beside standing plans

**Found by** a tester that is a model, on real nodes with no fault.

**How it showed.** 20 standing plans of 10 blocks read frames from sol 12 on. A release of 45,000 frames of sol 3 kept a lander from answering for over 20 seconds.

**Cause.** For each released item, a node compiled every input of every standing plan anew, once for each number that the name might spell. Inputs were sifted only by their text up to the first brace.

**Fix.** A repeat compiles its inputs once, with its number left open, and indexes them as it does its own. A match gives the number.

**Tests.** In crates/core/tests/nodes/standing.rs, one compares the processor time of a release with that beside plain plans, which was 40 times less. The other compares the answers with the inputs of repeats that are really made.

**Cost.** A second copy of the inputs' templates, in a repeat that was the latest during a release.

**What is left.** The packs in memory are still judged in one step, and each item is put to every standing plan.
With 200 standing plans, the same release still silenced a lander for 9.8 s, against 3.4 s with plain plans, in a dev build on a loaded machine.

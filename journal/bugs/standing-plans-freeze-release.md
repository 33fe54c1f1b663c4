# A release froze the landers beside standing plans

**Found by** a tester that is a model, on real nodes with no fault.

**How it showed.** 20 standing plans of 10 blocks read frames from sol 12 on. A release of 45,000 frames of sol 3 kept a lander from answering for over 20 seconds.

**Cause.** For each released item, a node compiled every input of every standing plan anew, once for each number that the name might spell. Inputs were sifted only by their text up to the first brace.

**Fix.** A repeat compiles its inputs once, with its number left open, and indexes them as it does its own. A match gives the number.

**Tests.** In crates/core/tests/nodes/standing.rs, one compares the processor time of a release with that beside plain plans, which was 40 times less. The other compares the answers with the inputs of repeats that are really made.

**Cost.** A second copy of the inputs' templates, in a repeat that was the latest during a release.

**Hundreds of plans.** Each item is still put to every standing plan. With 200 of them, the same release silenced a lander for 9.8 s, against 3.4 s with plain plans, in a dev build on a loaded machine.
So the packs in memory are now judged in turns of 250,000 such questions, five seconds apart. That release then takes about three minutes, and one beside no standing plan still takes one step.
`a_release_beside_many_standing_plans_is_judged_in_turns`, in the same file, failed without this. The case was not run again on real nodes.

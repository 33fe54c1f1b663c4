# A seal that skipped millions of tasks killed its node

**Found by** a tester that is a model, with [a script](../../tests/bugs/seal-that-skips-fills-memory/README), and at the same time by [the test of steps](../decisions/steps-of-the-nodes-thread.md).

**How it showed.** A seal that left out 2,000,000 inputs took its rover to 1,159 MB, and stalled it for 13 s and the landers for over 3.

**Cause.** One step spelled out every input under the prefix, skipped each task by itself, and then spelled out the skipped tasks' names twice.

**Fix.** A step voids 50,000 names, and keeps a bookmark for the rest (crates/core/src/node/directory/voiding.rs). Its skips are applied as ranges. To get to a name later is the same as to hear of the seal later, so no rule changes.

**Test.** The `of_a_seal_*` tests in crates/core/tests/growth/steps.rs, which failed before.

**Cost.** Such a seal is answered before all its tasks read as skipped.

**Wrong guess.** That voiding was all. The test went on failing, for the search for other sources of each skipped name.

**Left.** A seal that skips every second task makes two runs for each, which no limit counts.

# The outlook said that a rover had not heard of a plan that it was running (W6)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** In the demo, the outlook named rover-2 as a holder that had not heard of the plan.

**Cause.** The node knows only that its last word from the holder is older than the plan. News can have gone one way
since.

**Fix.** The sentence says "may not have heard", and docs/api.md says what `unaware` rests on. The figure is an
expectation, and is unchanged.

**Test.** The last test of silent holders in crates/corvid/tests/planner/outlook.rs asks for the new words. It asked for
the old ones before.

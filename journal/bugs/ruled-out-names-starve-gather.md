# Names that a seal had ruled out starved a gather

A tester that is a model found it on real nodes, with [a script](../../tests/bugs/ruled-out-names-starve-gather/README). 0.7.0 has it too.

**How it showed.** A gather was planned for 9,999 frames, on a rover other than the camera's. Twenty were taken and sealed. In a linked, idle fleet the gather then waited up to hours for them.

**Cause.** The rover had noted all 9,999 names before the seal, and went on asking for them, 256 at a time. The real ones waited for their turn.

**Fix.** A name that its reader does without is dropped when it is about to be asked for. A plan that a late name revives has its missing inputs noted again.

**Wrong guess.** The first half looked like the whole fix. With it alone, a name that turned up after the seal was never asked for, and the gather waited for good.

**Tests,** in crates/sim/tests/sim/ruled_out.rs. Each failed with its half of the fix taken out. A first staging, which cut the rover off until after the seal, passed without the fix, and why was not traced.

**Elsewhere.** The outputs of skipped tasks are ruled out by the same mark, so the rule covers them. That has no test of its own.

# A repair onto rovers paused after each lot

The swarm [found it](seeds-that-still-fail.md#a-repair-onto-rovers-pauses). 3,500 packs took 63 minutes over idle links.

**Cause.** A pack that a rover keeps is not at rest, so each lot waited out its 20 minutes though it was repaired.

**Fix.** A pack's turn ends once it has become secure. One that was secure when it woke waits as before, so the line does not spin.

**Test.** `the_last_lander_repairs_onto_rovers_as_fast_before_a_retirement_as_after` in crates/sim/tests/sim/third_copies.rs, which was marked to fail.

**A wrong guess.** That alone left a pause of two minutes after the first lot, since the line had been resting. A repair now ends the rest too.

# Full landers could not let go of released data

[Sweeps](../decisions/sweeps.md) have since closed this.

**Found by** a tester that is a model, on real nodes. It takes only puts and one cut, and 0.3.0 has it too.

**How it showed.** Two landers filled up while they were apart, so each pack had one lander and one rover as its keepers. All links came back and everything was released. Nothing was deleted, and every put was refused.

**Cause.** Raw data goes only once two landers keep it. Each lander needed room for the other's packs, and could make it only after the other had made some.

**Fix.** A released pack that one lander keeps may take another's reserve, as a result may, if nothing else holds it back. It can then be deleted at once.

**A wrong guess.** At first any released pack could take that room. Unsaved ones filled it and stayed, so only 9 of 120 went.

**Test.** `landers_that_filled_up_apart_let_go_of_released_data` in crates/sim/tests/sim/draining.rs. None of its 120 items went without the fix.

**Cost.** A pack takes part of the reserve while it passes. The first form of the fix [let held packs in too](held-release-fills-landers-reserve.md).

**What is left.** Landers whose own puts have used up their reserves still wait for each other. Another tester showed that on real nodes, and `nor_does_data_that_was_put_on_the_landers` is expected to fail.
A third showed that copies which the landers fetch for their pins do the same.
The way out is for a lander to drop its copy of a released pack without a second lander's token. But those two tokens are the acknowledgments on which rovers delete, so that touches promise 2, and it was not tried.
By reading, a pack that is larger than the room, under 4% of the disk, does not pass either. Nor does any if both landers keep many results for others.

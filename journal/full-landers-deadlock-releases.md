# Full landers could not let go of released data

**Found by** a tester that is a model, on real nodes. It takes only puts and one cut, and 0.3.0 has it too.

**How it showed.** Two landers filled up while they were apart, so each pack had one lander and one rover as its keepers. All links came back and everything was released. Nothing was deleted, and every put was refused.

**Cause.** Raw data goes only once two landers keep it. Each lander needed room for the other's packs, and could make it only after the other had made some.

**Fix.** A released pack that one lander keeps may take the room that another keeps for results. It can then be deleted at once.

**A wrong guess.** At first any released pack could take that room. Unsaved ones filled it and stayed, so only 9 of 120 went.

**Test.** `landers_that_filled_up_apart_let_go_of_released_data` in crates/sim/tests/sim/draining.rs. None of its 120 items went without the fix.

**Cost.** Released packs that a pin or a plan still holds stay in that room, and can fill three quarters of it.

**What is left.** By reading, a pack that is larger than that room, under 4% of the disk, does not pass. Nor does any if both landers keep many results for others.

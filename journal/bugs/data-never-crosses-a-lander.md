# data-never-crosses-a-lander

**Found by** a tester that is a model, on real nodes with no fault. It was so at a728b13 too.

**How it showed.** A rover met only one lander, and the landers were joined only by another rover. The first rover stayed a keeper of all its data, and after 54 hours refused more, with the fleet's other disks empty.

**Cause.** A lander never asked a rover to keep a pack that had two keepers. [The fix for the neighbouring case](lander-data-never-leaves-rover.md) helped only a rover that meets another.

**Fix.** A lander that meets no other hands a stuck pack to a rover that is nearer to another lander than the rover that keeps it. Each such step is nearer, so the duty cannot go round.

**Wrong guess.** I changed only the policy at first. The core never asked it, since a lander showed a rover none of its backlog. It now does if it meets nobody else. A test of a lost lander then
showed packs sent towards the dead one, so another must not be overdue.

**Test.** `data_crosses_a_lander_that_meets_the_other_only_by_way_of_a_rover` in crates/sim/tests/sim/keeping.rs failed before.

**Cost.** Such packs cross that rover, after the usual two hours.

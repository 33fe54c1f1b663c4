# An input that was turned away stayed away

**Found by** CI: `a_storm_leaves_two_copies_and_refuses_no_raw_data` had 141 copies of the maps before the storm, and not 144. [The limit on what a rover cannot delete again](mates-result-takes-two-days.md) had caused it, and no release has it.

**How it showed.** One map was on one disk for 34 minutes beside a rover with room for it. Another rover lacked a saved map that both its neighbours had, until its task was handed on.

**Causes.**

1. An unsaved input beyond the limit was answered with "no room". A sender then waits until the peer tells of more room. But what ends this refusal is that the pack is saved elsewhere, which changes no room.
2. The limit counted all arriving inputs, also the saved ones that make way for raw data.

**Fix.** Such an input is put off, so it is offered again at growing intervals, and it no longer counts as displaced. That gave 143 copies. The limit leaves out what will make way, which gave 144.

**Test.** That drill, unchanged.

**Cost.** A manifest for each try, in the end one in 20 minutes for each input that waits.

**Wrong guesses.** The changes to further copies and to sharing queues were suspected too.

**A ring with no place to spare.** Under the limit, each of the drill's twelve rovers can keep one map beside its own. If both neighbours of a maker took other maps first, its map stayed unsaved.
It now goes on through [their passages](../decisions/the-passage.md) to the rover that has a place left. In seeds 2 to 7, the rovers lacked 13, 14, 12, 0, 4 and 1 of the 144 copies, and now lack 3, 0, 1, 0, 0 and 0.
`every_map_is_saved_in_a_ring_with_no_place_to_spare` was expected to fail.

**The drill with 60 rovers** left as few as two copies of a map in seed 71, where it had left six. That looks like chance, and two is what is promised. Every map is saved before the storm, and all 60 rovers have it.
Each then deletes by its own order, so some 137 copies are left of 12 maps, and the figure is the least of the 12.
In seeds 71 to 78 with the rovers linked, it is 2, 4, 3, 4, 3, 3, 7 and 4. With the limit on inputs switched off, every figure is the same. The limit on results was not switched off.
Seeds 101 to 103 give 2, 3 and 5, and [gave 6, 3 and 5](../runs/past-runs-of-the-main-job.md) long before either limit.

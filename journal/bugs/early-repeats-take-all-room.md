# Early repeats took all the room for plans

**Found by** a tester that is a model, with [a script](../../tests/bugs/early-repeats-take-all-room/README). [The common limit of memory](redo-of-large-plans-fills-memory.md) caused it.

**How it showed.** Three hourly standing plans of 3 MB were each made 48 repeats ahead. Every later plan of some size was then refused.

**Cause.** Only repeats of over 4 MiB left half of the room free, while all over 64 KiB counted against it.

**Fix.** No repeat that counts is made early past half of the room, but for the next one of each plan.

**Test.** `early_repeats_of_any_weight_leave_room_for_a_planners_plan`, which failed before.

**Cost.** While large plans take half of the room, a team that is cut off has only its next repeat.

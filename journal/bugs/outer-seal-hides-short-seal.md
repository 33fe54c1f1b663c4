# outer-seal-hides-short-seal

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** One rover sealed `raw/site/vis/` without frame 2, which a cut-off rover put and listed in its seal of `raw/site/`. The task
for frame 2 stayed skipped, and a gather without it was served unflagged.

**Cause.** Only the outermost seal over a name was asked. Once the outer one was known, nothing said that the frame had been left out,
so no holder published it as late, and nothing undid what the inner seal had done.

**Fix.** A name is left out if any seal over it leaves it out. That also ends the lead in which an outer seal and a restart unflagged a
short inner list: the test restarts the home before it looks.

**Test.** `a_name_that_a_seal_left_out_is_late_though_an_outer_seal_lists_it` in crates/core/tests/nodes/seals.rs.

**Cost.** Every list over a late name is flagged, also an outer one that has the name.

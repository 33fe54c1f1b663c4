# ambiguous-unmade-repeat

**Found by** a tester that is a model, on real nodes.

**How it showed.** With two standing plans named `twin`, `cancel twin-9` was refused, with the advice to give `ID..`. That would have
cancelled every repeat from the current one on.

**Cause.** A repeat that has not been made has no id, and the message fell back on the id of the current one.

**Fix.** The message offers only ids of repeats that were named. Of the others it says that they get an id once they are made.

**Test.** `a_name_for_two_unmade_repeats_is_not_explained_by_ids_that_cover_earlier_ones` in crates/corvid/tests/planner/standing.rs.

**Cost.** None. There is still no way to name just one unmade repeat of two standing plans that share a name.

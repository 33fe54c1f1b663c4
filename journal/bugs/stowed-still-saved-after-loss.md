# Stowed data was still "saved" after its other keeper was retired

Found by a tester, a model that attacked custody.

**How it showed.** Of 45,000 stowed datasets with one copy, 25,000 were `saved`, and `where` named the retired lander. The lists and counts stopped at 20,000.

**Cause.** A retired keeper's token is retracted only when the pack is in memory, and a repair wakes 20,000 items at a time. The catalogue took every stowed pack for saved.

**Fix.** States and keepers come from `Context::live_keepers`, which leaves out retired nodes. The catalogue takes the unsaved packs from the ledger's runs, stowed or not. Looking for the same mistake,
I found that the counts by keeper left out folded series. All now go through `Ledger::visit_packs`.

**Cost.** `/v1/unsaved` and `/metrics` read the manifest of each stowed pack that is unsaved. That is off the node's thread, and only between a loss and its repair, but slow on a large lander. Sizes for each
pack in memory would undo what stowing saves. The count is of copies, so it can exceed the list where a name is stored twice.

**Test.** `keeping::all_that_a_retired_lander_kept_is_unsaved_also_if_it_is_stowed_or_accepted`, with 25,000 items.

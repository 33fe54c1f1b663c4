# A merge deleted the packs whose rows it could not read

**Found by.** A tester that is a model, on real nodes. 0.7.0 has it too.

**How it showed.** One bit flipped in the database of a spare store of over 16 MiB. The node took that store in and deleted it, and 512 confirmed puts were gone in silence. A few seconds of `EIO` cost up to 39,936.

**Cause.** A start leaves the stowed rows of a large database to the running node, and no node runs on a store that is being merged. The merge then listed the records with the repair's reader, which passes over what it cannot read.

**Fix.** A side store is opened thoroughly, so it is repaired first. The list of its records is whole, or an error. And a store whose repair has left unreadable bytes is kept, and reported.

**The family.** "Could not read" was taken for "nothing is there" [in a look at a folder](failed-stat-sets-spare-store-aside.md) and [at its owner's name](rotten-format-hides-covered-store.md) too.

**Tests.** `a_rotten_row_of_a_large_spare_store_costs_no_put` in crates/daemon/src/mount/tests and `a_row_that_rots_after_the_opening_fails_the_list_of_records` in crates/store/tests/store/joining.rs failed before.

**Cost.** A merge reads the side store's database once more. A side store with bytes that can never be read stays, and its node abstains until that is mended.

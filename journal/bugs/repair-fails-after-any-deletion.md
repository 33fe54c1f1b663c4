# A node that had deleted a large dataset never started after damage

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** A rover evicted a dataset of 6 MB, and later got one bad bit in a record. Every start then failed
with `No such file or directory`.

**Cause.** The deleted pack's backup manifest stayed in a block that it shared. The repair found it and synced every
file that it named, one of which was gone. All earlier tests of damage used stores that had deleted nothing large.

**Fix.** The repair syncs only the files that exist. The backup of a deleted pack is also zeroed now, by punching
its exact range, so that a repair does not meet it at all.

**Options that lost, and where else I looked.** The same function passed over a whole pack if one item failed its
hash, so a lost database and one bad bit cost up to 511 sound items. Such a pack is now restored and handed to the
node as rotten, which keeps what verifies. That alone would have brought back the remains of deleted packs, which is
why their backups are zeroed. Zeroing all freed bytes lost: every start would rewrite two blocks for each gap.

**Test.** `a_flip_cut_or_loss_of_any_file_costs_only_the_items_that_it_hits` and
`a_pack_that_has_lost_its_record_and_one_item_keeps_the_others` in `store/tests/store/lived.rs`. The first flips,
cuts, empties and deletes every file of a killed and of a stopped store that has evicted, stowed and closed packs.

**Cost.** One or two more blocks are written for each deleted pack.

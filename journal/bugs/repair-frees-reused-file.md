# A repair freed a sound dataset whose file had a deleted pack's number

**Found by.** A tester that is a model (u2), on real nodes.

**How it showed.** A pack of a label and a 2 MB frame was deleted under 0.3.0. After the upgrade a new frame was put,
and one bit rotted in an unrelated record. The repair deleted the new frame, which had no other copy. Putting back an
older `records.db` did the same on 0.4.0 alone.

**Cause.** A start numbered new files from the highest that was there, so a deleted file's number came back. The
deleted pack's backup or record then named the new frame's file. The repair gave a pack all its spans if one item
verified, compared packs only by their first bytes, and believed any record whose files were long enough. The node
dropped the stale pack as rotten, and that freed the file.

**Fix.** The newest file is emptied and not removed, so its number stays taken. That does nothing for stores that
exist, so the repair has one rule for records and backups, whole and open (`claims.rs`): an item that fails its hash
gets no place, among the rest the latest backup wins, and no place has two owners. `trust.rs` picks the records that
need no reading.

**Options that lost, and where else I looked.** A highest number in `commits` would be lost to the damage that it
guards against. Reading every recorded pack would take a lander many hours. Letting a record always beat a backup
loses a frame that is put again with the same bytes. The same mistake was in three more places: older records of open
and of arriving packs claimed reused files, and an older record hid a later copy of its own pack. The tests also
showed that a repair set the count of commits to zero. A `records.db` from before it then passed for current, and all
newer bytes were freed with no damage named. The count now only rises.

**Test.** The four in `store/tests/store/reuse.rs`. The first tries five kinds of new pack, whole and open, against
three kinds of damage. All thirty cases lost data before.

**Cost.** One empty file may stay in `bytes/`. A repair also reads the open packs, and at least one whole pack.

# A pack that was closed on a full disk never got its backup

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** The file system was full for two seconds while a pack was closed. A later loss of the database
lost all ten of its datasets.

**Cause.** The commit did without the backup, nothing tried again, and the same commit freed the backups that the
pack had while open.

**Fix.** The open backups stay until the whole one is written. Packs without a backup are listed, by a failed write
and by each start, stowed ones too, and `Committer::catch_up` writes theirs once there is room. Backups may also use
the headroom that is kept for records.

**Options that lost, and where else I looked.** Failing the commit would stop a full node from deleting. Spending
the reserve on backups would halve what the records have. A backup whose file was lost or cut had the same gap, and
a start now lists those too. No record claims open backups, so a restart while the disk is still full frees them,
and the pack has only its record until there is room.

**Test.** `a_pack_that_was_closed_on_a_full_disk_outlives_the_database` in `store/tests/store/lived.rs`.

**Cost.** One commit for each 64 packs that lack a backup.

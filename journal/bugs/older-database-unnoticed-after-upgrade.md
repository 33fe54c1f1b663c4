# An older database went unnoticed just after the upgrade

**Found by.** A tester that is a model, on the real programs.

**How it showed.** A node was upgraded and stored nothing. Its `records.db` was replaced by an earlier one of 0.3.0.
The start found no damage, and freed the newer datasets.

**Cause.** The upgrade left the count of commits at 0, which is what every database of 0.3.0 has.

**Fix.** A start that finds files of bytes and a count of 0 raises it to 1, in the database first.

**Options that lost, and where else I looked.** Raising it only in the start that rewrites `FORMAT` would miss a crash
between the two. A database that is replaced before the upgrade cannot be noticed, since 0.3.0 kept no count.

**Test.** `an_older_database_is_noticed_after_an_upgrade_that_no_put_follows` in `store/tests/store/lived.rs`.

**Cost.** One commit in the first start.

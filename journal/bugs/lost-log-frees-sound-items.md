# A log that was cut short freed sound datasets

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** A killed rover's `records.db-wal` was cut to a quarter. `fsck` said `all verified`, and the start
erased 17 of 20 datasets whose bytes and backups were whole.

**Cause.** A short, empty or missing log leaves a database that is sound in itself. Backups were searched only after
damage had been seen, and all unclaimed bytes were freed.

**Fix.** Each commit that changes where bytes lie raises a count in the database, and once it is durable, the same
count in the file `commits`. No crash leaves the file ahead. If it is ahead, or missing, that is damage, and the
backups are searched. This also catches the loss of the very last commit, and an older `records.db` that was put
beside newer bytes.

**Options that lost, and where else I looked.** Searching for backups at every start lost: a backup is written
before its commit, so an ordinary kill leaves one that looks like a lost commit, and deleted items could return with
no damage at all. My first test expected that nothing deleted comes back after a lost log. That was wrong: the
deletions are among the lost commits, and the older rows are sound.

**Test.** `a_log_that_is_cut_short_is_named_and_an_ordinary_start_brings_nothing_back` and the sweep in
`store/tests/store/lived.rs`.

**Cost.** One more row in each such commit, and a sync of 16 bytes at most twice a second. The row has a new key, in
format 1.5. A store of an earlier format has no count until its first start.

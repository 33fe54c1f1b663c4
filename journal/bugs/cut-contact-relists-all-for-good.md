# cut-contact-relists-all-for-good

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [one-sided-level-jams-link-for-good](one-sided-level-jams-link-for-good.md), which caused it.

**How it showed.** Two level nodes knew 105,000 plans, and one contact of 10 seconds was cut. Each later contact of 90 seconds carried only a list of shards that both had.

**Cause.** After a cut, that fix listed all that the peer had lacked when their last finished session began. After a first meeting, that is everything. A list must cross whole.

**Wrong guess.** That a line in a list costs too little to matter.

**Fix.** At most 16,000 shards are added to the list, pins and releases first. Any subset is safe, since a shard that is not listed is merely sent again.

**Test.** `a_cut_contact_does_not_make_the_next_list_outlast_a_contact` in crates/protocol/src/sync/tests.rs. Before the fix its contact took 4.2 MB.

**What that left.** The first bug came back where the shards beyond those 16,000 filled a contact. One long contact brought a node 16,000 small shards and 200 large ones.
In each of twelve brief contacts it then sent the large ones back, and its own news never crossed.

**Second fix.** Any list of over 16,000 lines is [narrowed](restart-summary-cuts-node-off.md) first, and the limit applies only to what is left.
The digests are of all that each side has for the other, and only strike lines out, so no list is longer than before.

**Wrong guess.** That digests of the two lists would do. One side may go back to the first meeting and the other a minute, and then every slice differs.

**Tests.** `nor_if_it_brought_more_shards_than_a_list_holds` and `thin_contacts_carry_news_after_a_long_one_however_much_that_brought`. Both failed before.
The second shows the same mistake with no cut at all: the lower node listed all 300,000 shards that it had just been given.

**Cost.** Before such a list, each side makes one pass over its ledger, and they spend up to four round trips of at most 98 kB.

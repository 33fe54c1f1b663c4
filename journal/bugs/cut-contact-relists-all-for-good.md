# cut-contact-relists-all-for-good

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [one-sided-level-jams-link-for-good](one-sided-level-jams-link-for-good.md), which caused it.

**How it showed.** Two level nodes knew 105,000 plans, and one contact of 10 seconds was cut. Each later contact of 90 seconds carried only a list of shards that both had.

**Cause.** After a cut, that fix listed all that the peer had lacked when their last finished session began. After a first meeting, that is everything. A list must cross whole.

**Wrong guess.** That a line in a list costs too little to matter.

**Fix.** At most 16,000 shards are added to the list, pins and releases first. Any subset is safe, since a shard that is not listed is merely sent again.

**Test.** `a_cut_contact_does_not_make_the_next_list_outlast_a_contact` in crates/core/src/sync/tests.rs. Before the fix its contact took 4.2 MB.

**Cost.** The first bug comes back where the shards beyond those 16,000 fill a contact. That is a known issue, and `nor_if_it_brought_more_shards_than_a_list_holds` shows it.
One long contact brings a node 16,000 small shards and 200 large ones. In each of twelve brief contacts it then sends the large ones back, and its own news never crosses.
With 15,000 small shards the news does cross. One contact that is long enough to finish the exchange ends the jam.

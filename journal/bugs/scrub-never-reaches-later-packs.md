# The scrub of a node that restarted often never reached its later packs

**Found by.** A tester that is a model (custody), on real nodes.

**How it showed.** A rover that restarted every 90 minutes never found rot in pack 31 of 40.

**Cause.** The scrub kept no place, and its random beginning was always the first pack of some start.

**Fix.** It writes the last pack that it finished to the file `scrubbed`, and goes on from there. It also finishes a
pack that it has begun at full speed, and pays that back by waiting. At its even pace, one large dataset could take
longer than the node stays up, and would hold the place for ever.

**Options that lost, and where else I looked.** A random stored pack as the beginning misses a given pack once in a
hundred days of such restarts, where the promise is 6 hours. A record would cost a commit and a stored type for
something whose loss is harmless.

**Test.** `each_start_goes_on_from_the_last_and_finishes_the_pack_that_it_begins` in `daemon/src/scrub.rs`.

**Cost.** A small unsynced write each minute. Reads come in bursts of a pack, still at most 32 MB/s.

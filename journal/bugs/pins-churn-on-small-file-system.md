# pins-churn-on-small-file-system

**Found by** a tester that is a model, on real nodes, from a lead in the list of known bugs.

**How it showed.** More was pinned than the file system held. The node fetched and deleted pinned packs without end, and refused 10 MB of raw data beside 50 MB of copies that two archives kept.

**Cause.** Where the file system is smaller than `storage`, eviction keeps a margin free, which fetches did not respect. And a put reaches the disk before the node hears of it, so it could displace nothing.

**Fix.** A fetch leaves twice that margin, [since lowered](small-file-system-fetches-nothing.md). A put that the file system could not take is announced first (`Command::ExpectPuts`), and waits up to 5 s for the room.

**Wrong guess.** I first asked only for the bytes that were yet to come. The node's measurement can be half a second old, and a fast stream had by then used the room that it showed.

**Test.** `pins_that_outgrow_the_file_system_settle_and_give_way_to_a_put` in crates/corvid/tests/storage.rs.

**Cost.** On such a file system, pins and inputs get an eighth to a quarter less, and a put can evict up to twice its size.

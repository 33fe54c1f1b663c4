# The index of names took the reserve, and the node never started again

A tester that is a model found it on real nodes, in an upgrade on a Btrfs with 1 MB left.

**Cause.** The first start makes `book.db` anew. Each failed try left its log as large as the disk allowed, so it took every slice that the reserve gave up for records.

**Fix.** Pages are indexed only while the disk has four times their size free, and 512 KiB more. Until then they are searched in memory, as before.

**Test.** `an_index_that_does_not_fit_leaves_the_room_to_the_records` failed before.

**Cost.** On a nearly full disk, pages stay in memory somewhat sooner.

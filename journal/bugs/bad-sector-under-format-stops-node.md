# A bad sector under `FORMAT` or `commits` stopped a node

**Found by.** A tester that is a model, on the real programs.

**How it showed.** With `EIO` from the one sector of either file, the node never came up, though all its data was
sound.

**Cause.** `read_owner` took only a missing file for damage. `Tally::set` wrote into the old file, which makes the
kernel read the sector first.

**Fix.** An unreadable `FORMAT` is a damaged one, and is written anew. A `commits` that does not read back is removed
first.

**Options that lost, and where else I looked.** The scrub's place is also written in place, and is now removed when
that fails. `reserve` is never read.

**Test.** `a_small_file_that_cannot_be_read_or_written_is_replaced` in `store/tests/store/unreadable.rs`.

**Cost.** As with any damaged `FORMAT`, that start cannot check the store's owner.

# console-denies-raw-mismatch

**Found by** a tester that is a model, on real nodes.

**How it showed.** Raw data was put twice with other bytes. The console's first page said "Flagged tasks 0, no mismatch is known".

**Cause.** That tile adds up only the plans' flagged tasks.

**Fix.** It no longer denies what it does not count, and says that flagged raw data is left out. The Flags view lists that.

**Options that lost, and where else I looked.** Asking for flags would search the whole catalog each time the first page is refreshed. So raw data
still raises no alert there.

**Test.** One more check in `crates/console/browser/console.test.js`, after the clash of raw data.

**Cost.** None.

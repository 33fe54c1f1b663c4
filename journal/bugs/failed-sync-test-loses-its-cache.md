# The test of a failed sync counted on the page cache

**Found by** a developer that is a model, by repeating the tests on a busy machine.

**How it showed.** In 1 of about 190 runs, `a_commit_whose_log_failed_to_sync_costs_no_earlier_one` found the log named as damaged, in a case
where it had not dropped the log's pages from the cache.

**Cause.** The kernel had dropped them by itself, so the log could not be read, and the store was right. A probe that left such a log alone for 3 s
saw that happen in 1 of 240 tries, with memory to spare.

**Fix.** The test reads the log just before it opens the store, and sets the case up again if it cannot. Its checks and the product are unchanged.

**What is left.** The pages can still go between that read and the store's own, which follows at once. No test shows the fix, as the drop cannot be timed.

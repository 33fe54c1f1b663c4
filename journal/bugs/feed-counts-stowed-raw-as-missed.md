# The feed counted stowed raw data as missed results

**Found by** a tester that is a model, with [a script](../../tests/bugs/feed-counts-stowed-raw-as-missed/README).

**How it showed.** A rover with 60,000 raw items and no result restarted. A new reader was told of 30,000 missed events, and Python's `feed()` raised.

**Cause.** The feed began at the count of all stowed items. Rovers now stow raw data too.

**Fix.** The feed begins at 0. The first reader without a cursor has the packs that were stowed at the start searched for one with results. If there is one, such readers get a `missed` of at least 1.

**Test.** `a_reader_that_begins_misses_stowed_results_and_no_raw_data`.

**Cost.** `missed` no longer gives the number of stowed results. That first call reads every stowed manifest on a node that has only raw data.

**What lost.** A count of results in the store's summary would be exact and free, but changes the disk format for a number that readers only compare with 0.

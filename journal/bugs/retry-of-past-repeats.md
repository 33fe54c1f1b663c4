# A retry was confirmed for repeats that are never made

**Found by** a tester that is a model.

**How it showed.** `retry daily-4..9` was confirmed, though the periods of the first few were over and they were never made. The later ones
were made.

**Cause.** `order_repeats` refused a retry only if all the repeats that it named were past and unmade, and otherwise said nothing of those.

**Fix.** The node works out which of the named repeats the retry comes too late for. If that is all, it refuses, as before. Otherwise the answer lists them
in `left_out`, and `corvid retry` prints them.

**The options that lost.** Refusing the range would break a program that cancels `daily-14..16` and retries the same range on sol 15,
which gets sols 15 and 16 back. Making the past repeats would have retries that are already stored make them after an upgrade.

**Test.** `a_retry_is_not_confirmed_for_a_repeat_whose_period_is_over` in crates/sim/tests/sim/standing.rs. As an expected failure it asked that the retry be refused
or the repeat made. It now asks that the answer name exactly the repeats that are not made.

**Cost.** One more field in the answer to an order. The exit code is still 0.

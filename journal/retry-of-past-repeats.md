# retry-of-past-repeats (open)

**Found by** a tester that is a model.

**How it shows.** `retry daily-4..9` is confirmed, though the periods of the first few are over and they are never made. The later ones
are made.

**Cause.** `order_repeats` refuses a retry only if all the repeats that it names are past and unmade.

**Why it is open.** No fix was built. Refusing the range would break a program that cancels `daily-14..16` and retries the same range on sol 15,
which gets sols 15 and 16 back today. The answer should name the repeats that it leaves out, and `Ordered` has no field for them.

**Test.** `a_retry_is_not_confirmed_for_a_repeat_whose_period_is_over` in crates/sim/tests/sim/standing.rs, expected to fail.

# amend-of-repeats-half-applied

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [amend-half-applied](amend-half-applied.md).

**How it showed.** `amend daily --priority 9 --deadline 1h` for 6,000 runs of tasks exited 2, and had changed the deadline.

**Cause.** It was two orders, and the first used up the standing plan's room for orders.

**Fix.** The node checks all orders of a command, and their room together, before it gives any. Python's `amend` now sends one order too.

**Tests.** `an_amendment_of_repeats_that_is_refused_changes_nothing` in crates/corvid/tests/planner/scripts.rs, and `test_an_amendment_of_both_values_is_one_call` in clients/python/test_faults.py.

**Cost.** None.

# The feed dropped events in a restart, with `missed` at 0

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A home announced 20 results, deleted 11 for room and restarted. An old cursor then gave 9
events and `missed` 0.

**Cause.** A start announces what is on its disk, and counted only stowed results as missed. It forgave even
those by comparing wall clocks across the restart, which a step back of the clock defeats.

**Fix.** A cursor of another start always gets a `missed` of at least 1, at once. The wall clock is gone from
the feed. Python's `feed` no longer ignores `missed` on its first page, and takes a function to call at a gap.

**Options that lost, and where else I looked.** To say 0 truly, a node would have to store its feed's position
with each commit, and trust it after a rollback of its disk, which it cannot. Storing when it last deleted a
result has the same flaw, and needs the wall clock.

**Test.** `callers::a_cursor_from_before_a_restart_is_told_that_it_may_have_missed_events`, and one in
`test_faults.py`. Two unit tests that asserted `missed` 0 across a start were replaced.

**Cost.** After each restart a reader lists its tasks once, even if it missed nothing.

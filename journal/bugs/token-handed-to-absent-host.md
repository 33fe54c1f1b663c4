# token-handed-to-absent-host

**Found by** a tester that is a model (verdicts), on real nodes at a728b13.

**How it showed.** The second runs of `verify` tasks that only four rovers may run went to the one that had been cut off for an hour. The
other three sat idle for six hours, until the lease had ended and been claimed.

**Cause.** `next_host` took the next host by number, and passed over only those that were overdue, which for a rover takes 30 hours.

**Fix.** It prefers a linked host that has the program, then hosts that the policy does not miss, and then the one heard of most lately. A
linked host without the program comes last. After half of the 16 hops silence no longer counts, since the hosts that are heard
of most may be those that lack the program.

**The option that lost.** Keeping the token while no host has been heard of lately. Hosts may never meet the holder, so the token would
then wait for its lease, and be claimed from a holder that is in touch, which is slower still.

**Test.** `a_second_run_goes_to_a_host_that_is_in_reach` in crates/sim/tests/sim/claims.rs, with the fit host linked, and with it one hop away.

**Cost.** None.

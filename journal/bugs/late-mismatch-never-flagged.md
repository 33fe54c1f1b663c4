# late-mismatch-never-flagged, and K3

**Found by** a tester that is a model (verdicts), on real nodes at a728b13. K3 is the swarm's seeds 61019093 and 62000345, and 51000186, which it was taught to excuse.

**How it showed.** A cut-off rover's differing run came home after the accepted result had been released. Nothing was flagged, and a new task ran on the losing bytes.
With an *equal* run, work that was built on it was never accepted (K3).

**Cause.** The ledger names runs and holds no hashes, so that a whole lot shares one cell. Runs are compared where both manifests lie, and a release deletes the last of one.

**Fix.** When a lander, an archive, a keeper or a home deletes an accepted result, for whatever reason, it keeps a *print* of it on its own disk (`names/prints`): 8 bytes of
its hash, 4 of its inputs, and the positions of the inputs that it did without. A print stands in for the manifest wherever a run is compared or grounded, and the outcome is
published as before. A late run travels to the home and drains to the landers, so it meets one. Prints go once every node that is not retired has been in touch for four sols.
The swarm's excuse of f93562e is removed.

**Options that lost.**
- Prints in the ledger would let any node compare. But they do not compress, so they would add about a third to all metadata, and stay for good on every rover.
- Prints only for tasks that were ever claimed are few. But a cut-off team can claim a task of which the keepers know only one run.
- Flagging every run that can no longer be compared needs no state, and raises a false flag for each honest duplicate.
- Holding the release until every node has been heard lets one absent rover keep the landers full.

**What is left.** A bound of 30 sols [has been removed](mismatch-unflagged-after-30-sols.md). Results that a728b13 deleted have no prints.

**Tests.** `a_duplicate_is_compared_with_a_result_that_has_been_released` in crates/core/tests/nodes/names/verdicts.rs, and for K3
`work_on_a_duplicate_is_accepted_though_the_accepted_run_has_been_released` in crates/sim/tests/sim/releasing.rs. That one asserted the bug before, and now requires acceptance in all three of its cases.

**Cost.** No metadata on the links. By arithmetic, 16 bytes of memory for each deleted result, so 3.2 MB a sol on a node that deletes all 200,000: about 13 MB, and more each sol while a dead node
is not retired. A new record in disk format 1.5.

**Its script no longer sets up.** It makes a faulty rover by replacing the signed program, which nodes now refuse to run. A copy in which one signed program gives other bytes on that rover fails at a728b13, and passed at e09816a.

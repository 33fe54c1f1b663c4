# K8: acceptance waits for absent witnesses (open)

Closed for teams by [escrow of the right to accept](../decisions/escrow-of-acceptance.md).

**Found by** simulation, in [acceptance-by-terms.md](../decisions/acceptance-by-terms.md).

**Why some waiting is the price of promise 3.** Take a fleet that is cut in two, with a run of one task on each side. Neither side can tell the cut from the other's death. If both could accept, the task could have
two results. So of any two groups that cannot talk, at most one may accept, and the other waits although it is connected. That covers a group without a majority of the seats.

**A restart counts against a group too.** A node cannot tell a restart from a rollback of its disk, and one such loss is allowed for. So a restarted member may have forgotten a vote, and the group must meet every majority
without it. If two members are out of reach and the home, with its two seats, has restarted, then those three may have accepted something that nobody in the group knows of. The group cannot tell that from the case in
which one of the two is destroyed and nothing was accepted, so it must wait in both. The same holds for three witnesses with one gone and one restarted, and for two.

**What is not forced.** The home's second seat makes this case arise with two members away and not three. It was chosen because it makes acceptance quick when the home is there. The terms were not redesigned.

**Test.** `a_group_accepts_though_one_witness_is_lost_another_cut_off_and_the_home_restarts` in crates/core/tests/nodes/known_issues.rs is expected to fail.

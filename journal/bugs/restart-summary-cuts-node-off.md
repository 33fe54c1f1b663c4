# restart-summary-cuts-node-off

On near links in a fleet of one basin, the list is now [narrowed first](../decisions/filing.md#the-first-contact).

**Found by** a tester that is a model, on real nodes at 19d43c4.

**How it showed.** After 115,000 plans, a restarted rover never synced again, even on a link with no limit. It ended each session with "it takes too much memory".
Every repeat of a standing plan is a plan, so a period of a minute gets there in 80 days.

**Cause.** The first contact after a restart lists every shard that is not folded, and a plan's header and definition never fold. The list was one message, and
the decoder charges 256 bytes for each new id against a limit of 64 MiB.

**Fix.** Lists of shards go in messages of 8,000. The summary's earlier parts are a new message of wire version 5, and the peer answers once it has the last.
The same mistake was in `Stock`, which names the definitions that a peer may pull, so a new node could not join such a fleet either. That one was found by a test, and not shown on real nodes.

**Tests.** `nodes_agree_after_a_restart_however_many_plans_they_know` and `a_new_node_gets_all_plans_however_many_there_are` in crates/core/src/sync/tests.rs. Both failed before.

**Cost.** One more message for each 8,000 shards.

**What is left.** The whole summary must still cross in one contact, and a cut one starts again. The tester measured 2.3 MB for 80,000 plans, and 90 seconds at 250 kbit/s carry 2.8 MB. So beyond about
100,000 plans a restarted node needs one longer contact with each peer. The cure is to compare digests of ranges of keys first, and list only the ranges that differ. That adds round trips to
every opening and changes the order of its messages, on which releases rest; it was not tried.
`known_issues::nodes_agree_in_one_thin_contact_after_a_restart_however_many_plans_they_know` is expected to fail.

**Wrong guess.** The first form of that test gave all plans the same bytes. Their digests then compressed to nothing, and 300,000 fitted in one contact.

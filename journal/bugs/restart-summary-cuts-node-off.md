# restart-summary-cuts-node-off

**Found by** a tester that is a model, on real nodes at 19d43c4.

**How it showed.** After 115,000 plans, a restarted rover never synced again, even on a link with no limit. It ended each session with "it takes too much memory".
Every repeat of a standing plan is a plan, so a period of a minute gets there in 80 days.

**Cause.** The first contact after a restart lists every shard that is not folded, and a plan's header and definition never fold. The list was one message, and
the decoder charges 256 bytes for each new id against a limit of 64 MiB.

**Fix.** Lists of shards go in messages of 8,000. The summary's earlier parts are a new message of wire version 5, and the peer answers once it has the last.
The same mistake was in `Stock`, which names the definitions that a peer may pull, so a new node could not join such a fleet either. That one was found by a test, and not shown on real nodes.

**Tests.** `nodes_agree_after_a_restart_however_many_plans_they_know` and `a_new_node_gets_all_plans_however_many_there_are` in crates/protocol/src/sync/tests.rs. Both failed before.

**Cost.** One more message for each 8,000 shards.

**What that left.** The whole summary still had to cross in one contact. The tester measured 2.3 MB for 80,000 plans, and 90 seconds at 250 kbit/s carry 2.8 MB.
It was later [narrowed first](../decisions/filing.md#the-first-contact), but only on near links in a fleet of one basin.

**Second fix.** Every list of over 16,000 lines is narrowed, in any fleet. On a far link the list must also take longer than a round trip at 250 kbit/s, so a session with Earth spends no further round trips.
In a large fleet, each growth of a scope also sent all of it again, which is 800 kB for 100,000 plans. A session now sends only the plans that were gained.

**Tests.** `so_do_nodes_on_a_far_link`, `nodes_of_a_large_fleet_agree_in_one_thin_contact_after_a_restart` and `a_scope_of_many_plans_crosses_once_in_a_contact_however_often_it_grows`. All failed before.
The first now names a round trip of 10 seconds, since the driver reports one.

**What that left.** Narrowing strikes out only what is equal. What really differed was still listed whole, so a node that lacked some 200,000 shards, or 30,000 of 300,000, never caught up in short contacts.

**Third fix.** Such a backlog is [sifted](../decisions/a-backlog-is-sifted.md). The tests of crates/protocol/src/sync/tests/behind.rs failed before, and go to ten times those sizes on a link and limits that are scaled down.
[A script](../../tests/bugs/far-behind-never-catches-up/README) shows it on real nodes: two rovers that lack 216,000 shards, one of them wiped, gained none in a contact before, and now catch up in two. A cancel takes under 10 s.

**Wrong guess.** The first form of that test gave all plans the same bytes. Their digests then compressed to nothing, and 300,000 fitted in one contact.

# Many new plans held up known tokens

**How it showed.** A tester that is a model made 30,720 repeats while a rover was away, and cancelled 8 tasks that it knew. At 250 kbit/s they agreed on those after 72 s. Promise 5 allows 60.

**Cause.** A first exchange listed every new shard, and then sent every header that the peer lacked, before any token. Pushes did not pace new plans either.

**Fix.** If either side has much, the tokens that both know are exchanged first, and the rest is [sifted](../decisions/a-backlog-is-sifted.md). That page has the cost.

**What rested on headers coming first.** A full keeper must hear of a new plan that reads released data before the cancel that frees it, so each plan is now [announced](../decisions/holds-are-announced.md) as a hold.
We had thought that votes and revisions must wait for that announcement too. But terms still come last, and a replaced task's own token says that it is replaced.

**Tests.** `every_contact_brings_known_tokens_first_and_then_more_of_any_backlog` in crates/protocol/src/sync/tests/behind.rs failed before.
`so_it_does_for_an_overtaken_plan` in crates/core/tests/nodes/room/sweeps.rs failed with the new order and no announcement.

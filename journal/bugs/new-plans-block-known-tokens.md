# Many new plans hold up known tokens (open)

**How it shows.** A tester that is a model made 30,720 repeats while a rover was away, and cancelled 8 tasks that it knew. At 250 kbit/s they agreed on those after 72 s. Promise 5 allows 60.

**Cause.** A first exchange lists every new shard, and then sends every header that the peer lacks, before any token.

**Why [pacing](../decisions/bulk-is-paced.md) leaves it.** Headers could wait with the other bulk, but three rules rest on their coming first. A full keeper must hear of a new plan that reads released data before the cancel
that frees it. A node must have a revision's header when it sees the tasks that it replaced. And a witness must know of a rival before it votes. Letting tokens pass would trade a late agreement for a loss or a second result.

**A likely fix,** which was not built: [announce](../decisions/holds-are-announced.md) each new plan as a hold, have the other two rules wait for that announcement too, and list the shards of new plans in a second, resumable round.

**Test.** [The script](../../tests/bugs/new-plans-block-known-tokens/README) is expected to fail.

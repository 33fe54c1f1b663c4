# A read error in an old plan's records aborted the process

**How it showed.** A tester that is a model found it on real nodes. A client asked for a result of a filed plan while reads of `records.db`
gave `EIO`. The process aborted, where it should have started again from its disk.

**Cause.** A store that cannot read answers with nothing, and fails the next commit. But the core takes it that a filed plan can be read,
in about 150 places, and panicked before that commit.

**Fix.** A panic of the core after the store has noted a failed read is taken as that failure: the node is dropped and started again.
So release builds unwind now, and a hook aborts the node's process on any other panic.

**Turned down.** Handing out only the ids of plans that have just been read. Ids also come from packs and the ledger, so that would have
mended some of the places, and would have read plans that nobody needs.

**Test.** [The script](../../tests/bugs/read-error-of-filed-plan-aborts-node/README) showed the bug in 5 of 5 runs before, and in none of 5
after. It first did so in only 2 of 12, probably since the plan was often cached, so it now restarts the lander before each read.
It gives no verdict unless the log shows a new start after a failure of the store. To take a 503 for proof let it pass with no error injected.
`a_panic_after_a_failed_read_is_a_failure_that_may_pass` in crates/daemon tests the rule.

**Cost.** The program carries code for unwinding. In other commands than `node`, a panic ends its thread, as it does in a debug build.

**Two leads that were read, and are none.** Any other `plans[&id]` runs under the same rule, which covers the start and all steps. And a query of `retirement::enforce` fails only once its start has ended. The next start bars the retired nodes before it links.

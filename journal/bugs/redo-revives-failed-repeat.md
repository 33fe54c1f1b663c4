# A redo let a failed task of a repeat be accepted

**Found by** a tester that is a model, on real nodes. Nobody had retried it, and it did not read what was redone. That broke promise 3. [Its report](../../tests/bugs/redo-revives-failed-repeat/README) has the details.

**Cause.** A new round got the old one's orders, but not its failures. Nor did a vote to give up on one round bind a witness in another.

**Fix.** Rounds share failures and retries, and a witness backs only one of failure and success among them. See [what a round keeps](../decisions/rounds-are-one-class.md#what-a-round-keeps).

**Tests.** The script, the model planners' stories in crates/wishes/src/redos.rs, and the first three in crates/core/tests/nodes/standing/renewals/latest/kept.rs.

**Cost.** A task that failed on the bad input needs a `retry` after the redo. `why` then says that it was given up on, but the failed runs stay with the old round.

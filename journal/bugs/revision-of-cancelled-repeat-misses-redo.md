# The revision of a cancelled repeat read the table that had been redone

**Found by** a tester that is a model, on real nodes. The whole repeat ran on the old table, and was then refused as outdated. [Its report](../../tests/bugs/revision-of-cancelled-repeat-misses-redo/README) has the details.

**Cause.** A repeat whose readers are all cancelled got no round, so nothing recorded the redo until the revision was there.

**Fix.** [The redos that are dated before the repeat ran](../decisions/what-a-repeat-is-meant-to-read.md) count, whichever rounds were made.

**Tests.** The script, the model planners' stories in crates/wishes/src/redos.rs, and `the_revision_of_a_cancelled_repeat_reads_the_redo` in crates/core/tests/nodes/standing/renewals/latest/missed.rs.

# A correction that had waited for sols missed a redo, with no mark

**Found by** a tester that is a model, on real nodes. It ran on the old table, `--latest` served that, and revising it again changed nothing. [Its report](../../tests/bugs/long-waiting-correction-misses-redo/README) has the details.

**Cause.** Only a new round recorded a redo. A repeat whose tasks are all replaced is filed after two sols, and gets no more rounds.

**Fix.** [The redos that are dated before the repeat ran](../decisions/what-a-repeat-is-meant-to-read.md) count, whichever rounds were made.

**Tests.** The script, the model planners' stories in crates/wishes/src/redos.rs, and `a_correction_that_has_waited_for_sols_is_marked` in crates/core/tests/nodes/standing/renewals/latest/missed.rs.

# The revision of a repeat fell back past a sound redo

**Found by** a tester that is a model, on real nodes. After two redos and the withdrawal of the second, the revision read the original table. It was a regression of 79ae665d. [Its report](../../tests/bugs/revised-repeat-skips-earlier-redo/README) has the details.

**Cause.** A redo came "in time" only if some round had read it. One that had lost its place before the repeat was made is in no round.

**Fix.** [The redos that are dated before the repeat ran](../decisions/what-a-repeat-is-meant-to-read.md) count, whichever rounds were made.

**Tests.** The script, the model planners' stories in crates/wishes/src/redos.rs, and `a_revision_falls_back_on_a_redo_that_no_round_has_read` in crates/core/tests/nodes/standing/renewals/latest/missed.rs.

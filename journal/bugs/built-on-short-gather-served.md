# built-on-short-gather-served

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A route was built on a gather that later proved short. The lander refused it, and a rover without the gather's bytes served it.

**Cause.** A flag does not say of which sort it is. Whether readers are refused the flagged input was worked out from its bytes, and no bytes counted as "not refused".

**Fix.** A node that finds a run short marks that run `SHORT` in the task's cell, and the mark outlasts acceptance and abridging. It is on the run and not the task, because a
short run that is not yet accepted is run again, and the whole one must stay readable. A flagged name that two plans accepted is refused unless the node knows that they agree.

**Test.** `work_on_a_short_gather_is_refused_where_its_bytes_are_not` in crates/core/tests/nodes/names/verdicts.rs.

**Cost.** The last free bit of a run's marks, in disk format 1.5.

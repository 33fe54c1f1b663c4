# A disputed task read `failed`, and ran again

**Found by** the swarm's seed 1075000582, in simulation.

**How it showed.** A task gave other bytes on every run. Its last host restarted often, and its run there was never saved. The task read `failed`, and forty minutes later `saved`.

**Cause.** The verdict counted that run. But a claim gives up on a run that is not saved, and its node may then run the task again, perhaps with bytes that agree.

**Fix.** A task has failed for disagreement only once all its results are saved.

**Wrong guess.** That the last run has been compared only once it has left its node. The home compares its own run at once, and the first form of the test missed that.

**Test.** `a_task_whose_runs_all_differ_has_not_failed_until_the_last_is_saved` in crates/core/tests/nodes/dead_ends.rs failed before.

**Cost.** `wait` exits 1 only once that run has a second copy. Why the seed's run was never saved was not traced.

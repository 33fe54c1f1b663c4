# accepted-on-deleted-run-has-one-copy

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0. [An earlier fix](retried-verify-never-finishes.md) caused it.

**How it showed.** A `verify` task was cancelled between its runs, released and retried. It was accepted while its second run was on one rover, and was lost with that rover's disk.
It also read as saved when no node had it.

**Cause.** The second run's maker compared it with the posted fingerprint of the first. The first was still marked as saved, so it got the votes.

**Fix.** A run that is posted as deleted is marked `DELETED`. It still confirms or contradicts other runs, but does not make its task local or saved. A result that was deleted and made again gets no vote
and no verdict until a run that is not deleted is saved. If that run is lost first, the task runs again. Votes are only put off, so promise 3 is not touched.

**Options that lost.** Putting off the comparison would miss a maker that is cut off, and still has a copy of the first run.

**Test.** `a_run_that_confirms_a_released_one_is_accepted_only_once_it_is_saved` in crates/core/tests/nodes/names/released.rs.

**Cost.** Acceptance waits for the second copy. The mark is the bit of `NO_ROOM`, which only failed runs had.

**What is left.** A result whose runs have all been released can still be accepted if it needed only votes. The release covers those bytes, and a retry does not make them again.

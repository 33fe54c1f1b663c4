# A restarted follower filled its rover with old frames

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/restarted-follower-crowds-out-new-frames/README). The cut-off rover then refused every new frame, though two landers kept all that it had.

**Cause.** A repeat's bytes cannot be deleted until its keepers confirm it, and repeats could take the whole disk.

**Fix.** A repeat leaves the reserve, and is refused otherwise. `put --each` puts new files first, and a follower tries a saved one only once. See [standbys](../decisions/one-ladder.md#repeats).

**Test.** `repeated_puts_in_a_cut_leave_two_days_for_raw_data` in crates/sim/tests/sim/reserve.rs. The rover took 10 MB of new data before, and takes its 1,600 now.
`new_files_are_put_before_those_that_are_saved_already` in crates/corvid/tests/planner/data/feeding.rs has the order.

**Cost.** A nearly full rover refuses repeats. New frames have the two days, and not the whole disk, until a keeper answers.

**A wrong guess.** Limiting standbys was not enough. A renewal also holds a cached pack, which takes no new room, and the test still took only 160 MB.

# A task drove out its own input

**Found by** a tester that is a model, by reading. It was then shown in the simulator, and not on real nodes.

**How it showed.** An input left its only host under 1% of its disk. It crossed a link 98 times in 12 hours, and the task never ran.

**Cause.** A job made room for its output before its inputs counted as in use. So it deleted them, and then asked for them again.

**Fix.** The inputs are in use while that room is made. If only they are in the way, the job starts with what room there is, and the size of its output decides.

**The same estimate, elsewhere.** After a lost run, a job makes room for all of its estimate. When that failed, commands told of a full disk, and gave the estimate as the room needed. That is no longer noted as a shortage.

**Tests.** `a_task_does_not_drive_out_its_own_input_to_make_room_for_its_output` and `a_lost_run_does_not_make_an_estimate_a_shortage` in crates/sim/tests/sim/cramped.rs. Both failed without the fix.

**Cost.** A node that has no room to start a task looks up its inputs at each try.

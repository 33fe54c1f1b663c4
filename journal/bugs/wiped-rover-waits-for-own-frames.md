# A wiped rover waits for its own frames

**Fixed.** A model found it with seed 807 of the record, and showed it with `tests/bugs/wiped-rover-waits-for-own-frames`. Release 0.5.0 has it too.

**How it showed.** A rover held the tokens of tasks, and put their frames, which both landers saved. It then lost its disk. In contact with every node, it never asked for the frames, and the tasks waited for their leases to end.
The simulator shows the same after a restore, and after an eviction and a plain restart.

**Cause.** A holder asked for a lead input only if the task's cell or this start's agenda showed that the input exists. No site is named while a token is with its input's maker, and no agenda outlives a start.

**Fix.** A holder also asks for a lead input that was put on it (`Lookup::was_put_here`). Its book has the names that it deleted, and the keepers publish rolls of those that its disk lost. Such a roll has its readers' duties reviewed.

**Tests.** `a_wiped_rover_fetches_its_own_frame`, `a_restored_rover_fetches_its_own_frame` and `a_restarted_rover_fetches_a_frame_that_it_evicted`, in the simulator's `stalls.rs`. Each fails without the fix.

**Rejected.** Asking for every awaited lead input after a loss would crowd real requests with frames that have yet to be taken.

**Cost.** One look-up in the book when a task that waits for its lead input is reviewed, on a node that has a book or a roll. It was not measured. No format changes.

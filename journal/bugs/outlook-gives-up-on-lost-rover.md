# The outlook gives up on work that others are about to claim

**Open.** A tester that is a model [saw it in the demo](lesser-faults-of-the-console.md), and a developer that is a model staged it in the simulator.

**How it shows.** A rover is destroyed after its frames were saved. Some 20 minutes later, the home expects at most 41 of 80 tasks on time, and blames the silent holder. All 80 are on time.
Without the plan's second step, it expects at most 33 of 40.

**Cause, by reading.** `outlook/slots.rs` takes a task whose lead input is not on this node to be claimable in only 3% of cases. That holds for a frame that another lander has,
and for every task whose input a claimable task has yet to make. The share is the same in every future, so the range is narrow too.

**Likely fix.** Count a task as claimable if its input has a keeper in reach, or the task that makes its input is claimable. It was not tried.

**Test.** `the_work_of_a_lost_rover_is_expected_while_its_leases_run` is expected to fail.

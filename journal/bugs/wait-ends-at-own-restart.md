# wait-ends-at-own-restart

**Found by** a model that reran the script of [program-swapped-mid-run](program-swapped-mid-run.md), which failed in 10 of 42 runs.

**How it showed.** `wait` exited 4 when its node started again by itself, as it does after a change of a program or of the fleet file.

**Cause.** Any call without an answer ended it.

**Fix.** Once the node has answered, `wait` asks again for up to 5 s after its last answer.

**Test.** `wait_goes_on_through_a_short_absence_of_its_node` in crates/corvid/tests/planner/scripts.rs.

**Cost.** It reports a node that has died 5 s later. Python's `wait` still raises, and can be repeated.

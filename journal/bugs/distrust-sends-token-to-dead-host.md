# A `distrust` sent a task's token to a dead host

**Found by** swarm seed 2046000029, among the first 30 seeds in which faulty nodes are distrusted.

**How it showed.** A `verify` task waited four sols for its second run. Its token had been claimed 16 times, and lay with a node that was gone.

**Cause,** read from the code and borne out by the test; the seed was not traced. `next_host` put every sound host ahead of a faulty one, also one that was missed.

**Fix.** Where a task has a faulty host, a missed one ranks no higher.

**Test.** `a_second_run_goes_to_a_distrusted_host_sooner_than_to_a_dead_one`, in crates/sim/tests/sim/distrusts.rs.

**Cost.** A faulty node may run a task that an overdue host would soon have come back for. What only it makes is in doubt.

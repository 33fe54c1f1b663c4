# The outlook gave up on work that others were about to claim

A tester that is a model [saw it in the demo](lesser-faults-of-the-console.md), and a developer that is a model staged it in the simulator.

**How it showed.** A rover is destroyed after its frames were saved. Some 20 minutes later, the home expected at most 41 of 80 tasks on time, and blamed the silent holder. All 80 were on time.

**A wrong guess.** We took the cause to be that a task whose lead input is not on this node counts as claimable in only 3% of cases. Mending that left the figure at 41.

**Cause.** Each future let a silent holder run its tasks during its silence. Where it never came back, those results were lost with it, though others had the inputs.

**Fix.** Work that any node can run is left to the others in such a future. A task counts as that if another node has said that it has the input, or if the task that makes the input counts.
Until shortly after the lease ends, the rest are in doubt if the holder has saved packs that are not here. Names travel only with their packs, so the home cannot tell more.

**Test.** `the_work_of_a_lost_rover_is_expected_while_its_leases_run` and `the_work_of_a_lost_rover_is_in_doubt_if_it_has_saved_data_on_other_nodes` failed before the fix.

## No way home from a node in contact

With a rover retired, the outlook said "0 of 4, no way home in time from rover-1 (heard just now)". Without a forecast, it joins nodes by whom each has said that it meets, and they say so at different times.
For a while the retired rover's word was all that joined the others. Its word now counts for nothing, and a link that is up counts.
`a_node_in_contact_has_a_way_home_though_the_only_known_one_led_through_a_lost_rover` failed before.

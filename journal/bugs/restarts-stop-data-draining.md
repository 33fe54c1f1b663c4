# Restarts stopped data from draining

Found by a tester, a model that attacked custody.

**How it showed.** On a chain of rovers that restarted every 90 minutes, data stayed on the two farthest for 30 hours.

**Cause.** Several ways out open only to a pack that has waited for 2 or 12 hours, and each start set the wait to zero.

**Fix.** Each start writes one record, `Waits`, with the mission time at which each pack that must still travel was first found by a start. `Stored::waited` adds that, for the policy and for raw data in danger.

**Options that lost.** A time with each pack is a second record for every pack. Taking all that a start finds as having waited makes any restart send third copies of a whole backlog.

**Cost.** The wait before the first restart is lost, so a wait can take up to twice as long. It goes by the wall clock, which can hasten or delay a relay, and decides no deletion.

**Test.** `keeping::data_drains_along_a_chain_of_rovers_that_restart_all_the_time`.

# A sound task read `failed`, and then finished

**Found by** the swarm, once it restarted nodes every few minutes and watched the tasks that were reported as failed: 15 of its first 200 such seeds.

**How it showed.** Three faults, each behind the last. The seeds are 1000000003, 1000000158 and 1000000230.

1. A task had lost its attempts to crashes. It read `failed`, and `why` said that it would run only if retried. Hours later the fleet retried it by itself.
2. If every node restarted more often than each six hours, that retrial never came. This was found by reading, and shown on the bench.
3. The retrial came while the nodes were still going down. It was lost too, and the task failed for good.

**Cause.** `Chances::dead_end` counted the failures and did not know of the retrial. The retrial went by two looks of one start, and by nothing else.

**Fix.** A dead end is judged as if the retrial had been given, so the task reads `waiting`, and `why` gives the cause. A node also looks as it starts,
and takes a loss's age from the clock of the start that wrote it down, which outlasts restarts. The retrial waits until the nodes that lost the task have been up,
or away, for an hour, and for a day at most.

**Wrong guess.** That a start's age shows that its node is steady. Just after a restart, a peer can take the start before for the latest, and that one goes on ageing.

**Tests.** In crates/core/tests/nodes/failures.rs: `a_task_that_was_lost_too_often_gets_one_more_round_hours_later`, `it_gets_that_round_though_every_node_restarts_more_than_hourly`
and `that_round_is_kept_until_the_nodes_have_stopped_going_down`. The first, and `a_task_that_never_gives_a_verdict_fails_and_its_neighbours_finish`, used to ask for
`failed` before the retrial. They now ask for it afterwards, with the same bounds on runs.

**Cost.** A task that does take its node down reads `failed` three to six hours later than it did, and `wait` waits that long. `retry` still gives it its attempts at once,
but does not count it among the tasks that it changed.

**Still open.** Nodes that go down again under every run of the retrial fail a sound task for good. Nothing tells that from a task that kills them.
The swarm's seeds 1075001198 and 1075001407 seem to be that, since every run in them is marked as lost. `a_sound_task_finishes_though_its_nodes_went_down_under_both_rounds` is expected to fail.

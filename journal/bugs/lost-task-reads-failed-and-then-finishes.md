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

**Cost.** A task that does take its node down reads `failed` three to six hours later than it did, and `wait` waits that long. `retry` still gives it its attempts at once.

## A second storm used up the retrial

**Found by** the swarm: seeds 1075001198, 1075001407, 1090000422 and 1090000500.

**How it showed.** The retrial began in a calm. Then the nodes began to go down every few minutes again, and the three runs were lost within half an hour at most.
In the first seed that took three minutes, on the task's only host.

**Cause.** Only the beginning of the round waited for steady nodes. Each further run began as soon as a node was back.

**Fix.** A node that has not stopped cleanly *puts off* the runs of a retrial until it has been up for an hour (`must_put_off`). It keeps the token meanwhile, since two such nodes would
hand it back and forth. Three runs do not wait: one after an excused loss, one that a planner has asked for, and any once the first counted loss is a day old.

**The option that lost.** Giving the attempts back one at a time spaces the runs too, but a task that kills its nodes would then read `failed` only after up to 18 hours.

**Tests.** `a_second_storm_does_not_use_up_that_round` in crates/core/tests/nodes/failures.rs failed before. The three after it pin the limits of the wait, and passed before too.

**Cost.** A task that kills its only host reads `failed` two hours later. A sound one can wait on a node that goes on crashing, for up to a day after its first counted loss, though another is steady.

## One output failed though a whole run made it

**Found by** the swarm, in seed 2335060032. A lost run was written down only for the output that the job had been started for. That one failed, and a later run for its sibling made it and threw it away.

**Fix.** Witnesses see no dead end for such an output while another of its process may still run, and a run keeps an output that has no attempt left. Neither would do alone, since the witnesses give up within seconds.

**The first fix** wrote each loss down for every output, so that they failed together. Its test showed that both outputs then failed after eight crashes, which both had survived before. It was undone.

**Test.** `no_output_fails_for_its_lost_runs_while_a_run_for_another_may_make_it` in crates/sim/tests/sim/outputs.rs failed before.

**Cost.** The outputs of a process that kills its node read `failing` until the last has used up its attempts.

## What no fix can end

A task that kills its nodes, and a sound one under whose every run a node happens to go down, give every node the same events. So a rule that fails the first after some number of runs fails the second too.
A rule that never fails it lets one task take nodes down for ever, and `wait` never ends. It now takes a crash under every run of two rounds, and [none without the task](task-given-up-beside-saved-result.md). `a_sound_task_finishes_though_its_nodes_went_down_under_both_rounds` is such a history, and is expected to fail.
Seed 1090000207, the one of 600 that failed after the fix, is such a case, and no test runs it. Only two of its nodes run tasks, so a round has two attempts, and one node went down under both, two hours apart.

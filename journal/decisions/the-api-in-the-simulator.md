# The real API in the simulator

**The problem.** The swarm found 23 of the 477 bugs whose pages name a finder. It gives commands to the core, so it runs none of the API's handlers, and it never asks what a planner asks.
A model of the planner's wishes did find bugs, but on real nodes, four seeds in a run, and with no restart.

## The seam

| Option | Why not, or why |
| --- | --- |
| Copies of the handlers in the simulator | The bugs of orders are in the handlers |
| A trait for `Handle` | Every handler would become generic, and puts would still need the store's types |
| A real store for each simulated node | The simulator moves hashes and no bytes |
| **Take over the engine's queue** | Handlers reach their node only through one queue of closures. The simulator empties it in the engine's place |

One call is served at a time, on one thread, and the whole fleet moves on while it waits for a commit. A crash drops its answer, as it does in the daemon.
The daemon differs in three lines: blocking work runs in place, a put waits for no real sync, and a read has no bytes. A seed takes about 1.3 s of CPU in a test build.

The model must know what a planner's node has heard. So planners act only on the sides of a cut that began at rest, and news comes in pieces only between rounds.
Gates keep most orders from racing with runs. Where one does, the model takes the fleet's word for which won.

## Which past bugs it catches

Twenty fixes were chosen by hand and written down before any seed was played. Each was taken out by [a switch](the-api-in-the-simulator.patch), as its page describes the cause.
The first model was the one from real nodes, with faults added, on seeds 0 to 99. It was then widened with these twenty in view, so the second count says less of unknown bugs than the first.

| Switch | Fix | First model: first seed that fails | Widened model |
| --: | --- | --: | --: |
| 1 | [follower-waits-for-released-result](../bugs/follower-waits-for-released-result.md) | missed | 2 |
| 2 | [later-repeats-read-replaced-result](../bugs/later-repeats-read-replaced-result.md) | missed | 2 |
| 3 | [outdated-redo-passes-for-latest](../bugs/outdated-redo-passes-for-latest.md) | missed | missed |
| 4 | [redo-undoes-revision](../bugs/redo-undoes-revision.md) | 26 | 8 |
| 5 | [revision-swaps-named-version](../bugs/revision-swaps-named-version.md) | missed | missed |
| 6 | [two-revisions-add-one-name](../bugs/two-revisions-add-one-name.md) | missed | 1 |
| 7 | [upstream-revision-drops-correction](../bugs/upstream-revision-drops-correction.md) | 24 | 17 |
| 8 | [upstream-revision-revives-dropped](../bugs/upstream-revision-revives-dropped.md) | 3 | 1 |
| 9 | [revision-keeps-withdrawn-cancelled](../bugs/revision-keeps-withdrawn-cancelled.md) | missed | 21 |
| 10 | [cancel-lost-to-upstream-revision](../bugs/cancel-lost-to-upstream-revision.md) | 0 | 0 |
| 11 | [cancel-misses-rerun-of-accepted](../bugs/cancel-misses-rerun-of-accepted.md) | missed | 2 |
| 12 | [dry-run-misses-revision](../bugs/dry-run-misses-revision.md) | 3 | 0 |
| 13 | [joined-fork-undoes-readers-cancel](../bugs/joined-fork-undoes-readers-cancel.md) | 3 | 151 |
| 14 | [order-misses-added-output](../bugs/order-misses-added-output.md) | missed | 66 |
| 15 | [selection-withdraws-replaced-result](../bugs/selection-withdraws-replaced-result.md) | missed | 5 |
| 16 | [withdrawn-twin-served](../bugs/withdrawn-twin-served.md) | missed | missed |
| 17 | [built-on-withdrawn-twin-served](../bugs/built-on-withdrawn-twin-served.md) | missed | 4 |
| 18 | [cancelled-twin-plan-blocks-reader](../bugs/cancelled-twin-plan-blocks-reader.md) | missed | 63 |
| 19 | [released-twin-hides-kept-result](../bugs/released-twin-hides-kept-result.md) | missed | 16 |
| 20 | [withdrawn-skipped-task-refuses-gather](../bugs/withdrawn-skipped-task-refuses-gather.md) | missed | 2 |

The first caught **6**. The widened one catches **16** in seeds 0 to 103, and 17 in 0 to 199. The 24 seeds in CI catch 14. With every fix in, each of those seeds passes.
Drafts of the widened model caught 3 and 5, so their stories are drawn, but too seldom. None caught 16, perhaps because the later fix 17 also marks an equal twin. That was not checked.

### Six more, drawn blind

A second reader that is a model sorted the other 134 pages on revisions, orders, rivals and names by the SHA-256 of their names, and took the first six.
Each fix, or the part that is named, was taken out by [a switch](the-api-in-the-simulator-six-more.patch). The widened model played seeds 0 to 79 unchanged, and caught **1**.

| Switch | Fix | First seed that fails |
| --: | --- | --: |
| 21 | [cancel-hits-replaced-standing-plan](../bugs/cancel-hits-replaced-standing-plan.md) | missed |
| 22 | [pinned-result-hidden-by-twin](../bugs/pinned-result-hidden-by-twin.md): any copy meets a pin | missed |
| 23 | [standing-file-stays-two-plans](../bugs/standing-file-stays-two-plans.md) | missed |
| 24 | [follower-misses-its-plans-home](../bugs/follower-misses-its-plans-home.md) | missed |
| 25 | [added-output-mixes-runs](../bugs/added-output-mixes-runs.md) | 2 |
| 26 | [both-rivals-accepted](../bugs/both-rivals-accepted.md): the wait of a new term | missed |

So the first model's 6 of 20 is the better guide to unknown bugs. The fixes' own tests were not run against these switches.

## What it found

- [A losing rival's task stayed saved](../bugs/outvoted-task-stays-saved.md), whose cause was not known.
- Stuck revisions after a release, [on a node that never had the input](../bugs/release-misses-data-on-far-rovers.md#a-revision-on-a-node-that-never-had-the-result)
  or [with an input from a third plan](../bugs/follower-waits-for-released-result.md). Both were known.
- No wrong answer that was not known.
- One piece of advice that leads nowhere. If one side of a cut drops a task that the other revises, `--latest` says to revise the plan with its file.
  The file without the task is then refused, since it only leaves tasks out. The planner must change another task too. The model at first always did, and now does only after that refusal.
  It is a known issue. A revision is a plan, and no stored plan may be empty, so nothing can carry a drop alone.

**A wrong guess.** Each new kind of act was expected only to add to the catch. But it thinned the old ones out, and two fixes that the first model had caught were missed in 100 seeds.
So redos are drawn more often, and three seeds in ten run no task until their rounds are over. Fix 13 still needs more seeds than it did.

**Not drawn yet:** editions, failing tasks, findings, letters, fleets of over five nodes, and a release before the last round.

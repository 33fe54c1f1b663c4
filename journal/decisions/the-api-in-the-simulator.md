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

The first caught 6 of the 20.

## What it found

- [A losing rival's task stayed saved](../bugs/outvoted-task-stays-saved.md), whose cause was not known.
- Stuck revisions after a release, [on a node that never had the input](../bugs/release-misses-data-on-far-rovers.md#a-revision-on-a-node-that-never-had-the-result)
  or [with an input from a third plan](../bugs/follower-waits-for-released-result.md). Both were known.
- No wrong answer that was not known.
- One piece of advice that leads nowhere. If one side of a cut drops a task that the other revises, `--latest` says to revise the plan with its file.
  The file without the task is then refused, since it only leaves tasks out. The planner must change another task too, and the model does.

**A wrong guess.** Each new kind of act was expected only to add to the catch. But it thinned the old ones out, and two fixes that the first model had caught were missed in 100 seeds.
So three seeds in ten now run no task until their rounds are over, and redos are drawn more often.

**Not drawn yet:** editions, failing tasks, findings, letters, fleets of over five nodes, and a release before the last round.

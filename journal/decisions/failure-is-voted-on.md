# Failure is voted on

**The problem.** `failed` was a forecast that each node made from a task's cell, and it was shown as a fact. Three known issues were cases in which the forecast
was wrong and the task then finished: [a node was later found at fault](../bugs/failure-excused-after-it-was-reported.md), [the input had yet to be compared](../bugs/failed-on-provisional-input-then-finishes.md),
and [a run arrived late](../bugs/given-up-run-settles-failed-task.md). Each earlier fix had made the forecast look further: at pardons, at the inputs' stages, at runs that a claim gave up on.
The swarm had two excuses for the rest. A planner who redid a failed task got two results.

**Nothing simpler than a vote gives it.** "Failed here, and never accepted anywhere" and "accepted" exclude each other across a cut, which is the agreement of promise 3.
A mark that any node may set loses to an acceptance on the other side. A mark that only the home may set needs every acceptance to pass the home, and a plan can have several. So the
choice was only how little to add to the vote that exists.

**The rule** (`ledger/task/giving_up.rs`). Giving up is a rival that has a run id and no bytes. Its votes bind, become suspects of later terms, and are counted, by the code that does so for results.
One counter in the task's orders holds all else: twice the number of retries, and one more once a majority has given up. A retry raises it, which frees the older votes. `failed` is "the counter is odd".
The forecast only proposes, so a mistake in it costs a retry.

## Options

| | Outcome |
| --- | --- |
| Giving up as an entry among the cell's runs, with a mark (the first design) | Not built. A dozen places read a run's node or count runs, and each would have had to skip it |
| A witness votes as soon as it sees a dead end (the first design) | Lost. One cut-off witness leaves a suspect that every later term must respect, so a sound run elsewhere needs a retry. `a_minority_that_sees_a_dead_end_…` shows it |
| **A witness first says that it sees one, which binds nobody, and votes once a majority has** | Kept. It costs one more exchange before `failed`, and about 10 lines |
| Any witness's fleet file decides that a version is gone | Lost, on reading. Witnesses that have yet to get a new file would fail a sound plan for good, where before they only showed it wrongly for a while. `witnesses_whose_fleet_file_is_older_…` shows it |
| **For a version or hosts, witnesses only second a home** | Kept. A home had the version when it took the plan |
| Keep the last of three attempts for final inputs | Not built. It keeps three runs, but a cut-off team with two broken nodes would wait for its witnesses |
| **A task that failed only on provisional inputs runs once more, on final ones** | Kept. It holds the task back as for an unreadable input, so it needed no new state |

**Split votes cannot fail.** Either of two differing runs may have been accepted ([the argument](../bugs/k9-split-votes.md)). Such a task read `failed`, and now reads `disputed`. `wait` still exits 1.

**A fleet of one node cannot vote**, so a broken task stayed `failing` there, and `wait` never ended where 0.4.0 exited 1. A plan with one witness can have no acceptance either, so that witness gives up alone.
The same is not safe for witnesses of which too many are retired, since those may have accepted a result.

**Deleted.** `inspect/pardons.rs`, the pardons of `work/failures.rs` with their bound and their pass at every change of a task, the doubted tasks of a plan's snapshot, and both excuses of the swarm.

## Checked

- The model of terms now lets any member give up at any time, with the real `vote_to_give_up` and `verdict_of_failure`, and lets any node retry. No failure meets an acceptance without a retry, and a retry
  frees no vote for a result. Three weakened rules each break it: giving up binds nobody, answers leave it out, and it ignores the base.
- The swarm asks every node, linked or not, and also requires that nothing stays `failing` among enough witnesses.
- The record of real nodes has the check `stays-failed`.

## What it costs

- A group without its witnesses sees `failing`, and `wait` goes on, even with `--until saved`.
- If too many witnesses are lost for another term, a broken task stays `failing` for good. Once they are retired, [it now says so](who-waits-for-a-team.md#saying-so).
- A task that failed on three broken nodes, or whose version comes back, needs a `retry`. `why` says so.
- A broken task behind a provisional input can run four times.
- "Without a retry" includes one that the reporting node had not heard of. No node can wait for those.
- After a home is lost, one that takes over with a fleet file older than the plan can fail it, if most witnesses are as far behind.

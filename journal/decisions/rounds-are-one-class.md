# The rounds of a repeat are one class

## The problem

Rivals were noted in pairs, as each plan arrived, among those that were not outvoted. With three rounds, who was whose rival depended on the order of arrival.
Testers that are models got a repeat accepted twice, and lost its cancels, corrections, takeovers and records.

## Options

| option | why not, or why |
| --- | --- |
| Bind a repeat's inputs when it runs, with no rounds | Two runs of one task could read different inputs, which looks like a mismatch. Rollouts need rivals anyway |
| Keep the pairs, and search outvoted plans too | It ends the double acceptance. But it keeps a square of pairs, and compares each new file with every round |
| **One class for each file and set of witnesses** | The class keeps its last round and its winner, so `outvoted_by` is one step, and the same on every node. One member's file answers for all |

Classes are derived at each start, so stored plans heal by themselves.

## Orders in the gap

The tokens that stop a task can arrive hours before the file of the revision or round in its place.

| option | why not, or why |
| --- | --- |
| Refuse orders and waits as `catching_up` | A rover that loses contact in mid-file could cancel nothing for the whole cut, and never if the file is lost. A check before the order also races with the arrival |
| **The stopped task keeps the order for its heir** | Orders that cross a revision or a round already pass on this way. The core needs no knowledge of the heir, so nothing races |

The API leaves out the tasks that it knows to be replaced, so that `cancel PLAN@r1` does not reach `PLAN@r2`.

A task that gave way to a round reads as waiting in the gap. One that a revision replaced reads as cancelled, since the next revision must run it again if that file is lost. There, `--latest` answers `not_here`.

## A wrong guess

The first test of the gap passed without the fix. It copied a node's records, which lag behind its ledger, so the tokens had not come at all.

## What a round keeps

A repeat that has begun is made again as long as it has no vote for a result. Testers that are models found [failures](../bugs/redo-revives-failed-repeat.md) and
[editions](../bugs/remade-repeat-hides-its-edition.md) lost that way, so this lists all that a plan can have by then.

| What | How the next round has it |
| --- | --- |
| Cancels, retries, priorities, deadlines | `copy_orders` |
| Failures, and the retries that end them | `copy_verdicts`, and the witnesses' rule below |
| Mismatches | `copy_verdicts`, for a task that reads the same at every depth. It then needs two equal runs, and stays flagged |
| Editions | The series covers all rounds |
| Withdrawals | The trace follows them to rivals, and to their editions |
| Corrections, homes, records | `replace_counterparts`, `follow_on_as_home`, `Node::deeds` |
| Skips, pins, seals, releases | They go by names, and are worked out again |
| Results without a vote, and doubts about them | They are refused with their round. Trust in a node belongs to no plan |
| Failed runs short of a failure | Not kept. The task has its attempts again, which breaks no promise |

Copying a failure is not enough, since the next round may be accepted before the news of it comes. The two majorities share a witness, so (`acceptance/repeats.rs`):

- One that knows of a vote to give up on a task backs no result of its namesake, and sees a dead end there. If votes for results already rule that out, only the witness that cast the vote abstains.
- It does not give up in a round that has given way, or while a namesake that may win has a vote for a result.

Within one task these only withhold votes or propose to give up, which the model of terms lets any member do at any time. That model has one task, so the rule across rounds is only argued and tested.
If the votes split between the rounds, the task can wait for a `retry`.

The option that lost was to count a failure as a vote that keeps the repeat from being made again. Its other tasks would then read the old input, and so would the failed one after a retry.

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

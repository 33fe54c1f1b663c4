# Repeats follow the revisions and redos of their inputs

## The problem

A planner revised a calibration, and every later repeat of a standing plan went on reading the wrong one. The revision warned once for each of
the 48 repeats that were made ahead, and no more after that. A tester that is a model showed it on real nodes, with no fault.

Two things must hold for any cure. Two homes that cannot talk must not get two versions of one repeat accepted. And a team that is cut off
must hold the corrected tasks as far ahead as it held the old ones.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
| --- | --- |
| The home revises each repeat as it begins | Every later result is called `map/7@TAG`, so a script that waits for `daily-7` or gets `map/7` breaks for good. A revision depends on what its node knows of health, readers and versions, so two homes fork it, and both sides are accepted. A cut-off team runs the old tasks |
| The planner's revision takes the coming repeats along | A revision has one `start`, and cannot reach a repeat that is not made |
| Write the new names into the repeat's blocks | `table/{i}` with one table revised is no template. Spelling it out changes the indices that orders use, and the next repeat could no longer be derived from it |
| **A key lists substitutes, and a repeat that was made too early is made again as a rival** | Names, indices and templates stay. The witnesses already accept only one of several rivals. A repeat without substitutes has no key, so its id is what it was |

## Which rival runs

Rivals race, and the old plan would win half the time. So each remaking has a *round*, and a lower round gives way at once: its tasks are cancelled and
no name means it. That cannot be final. A witness that had not heard may have voted for the old plan, and the others then follow that vote, so the new plan
would never get a majority. The first vote for an old plan's result therefore undoes its cancel, and the two are plain rivals.

A round is a number, and not "reads the newer inputs", because each node must judge it from the two plans alone.

## Redos

A redo replaces nothing, and looked like any plan whose outputs begin with its name. It now has a key that names its source. A repeat follows the
[last written](which-input-is-the-latest.md) revision or redo, but no redo that is cancelled or withdrawn, that is older than the standing plan, or that the file names beside the original.

## What it leaves

- A repeat that got a vote before its home and witnesses heard of the revision keeps the old input. They could not have known. It reads as built on a replaced result, and is revised like any plan.
- A redo that 0.6.0 made has no key, and is not followed. Giving it again answers "already submitted", so it takes a new name.

## What a tester found

The tester is a model. On real nodes, revisions and redos at a repeat's beginning, takeovers and restarts gave no second accepted result and no repeat that never finished. These were wrong:

| fault | cure |
| --- | --- |
| A cut-off node ran the old plan, and every result of the new one then read as flagged, in 4 runs of 4. The ledger had no flag, so the tests passed: a read compared the bytes on its own shelf | A result of an outvoted plan counts as refused |
| What was built on the new plan's results read as outdated or withdrawn, since the trace went by name from the old plan | A cause reaches no other plan through an outvoted one. The trace is redone when a vote brings that back |
| `wait` and `get --follow` on the old id exited 1. `cancel` on it exited 0, and the task ran | The old id means the plan that took its place |
| A restarted home missed a filed redo of an input that differs from repeat to repeat | Once there is a standing plan, it reads the filed plans whose names have a redo's form. A mark on their cards would have changed the disk format |
| It also missed one given over a day before the first repeat, since it dated the standing plan by its own start | It takes the date from the record of the submission |

# Data that no task reads

## The problem

A plan has no wildcards, so a planner guesses the most frames or rocks. In a model's trial as a planner, 10 of 198 rocks and 32 of 192 frames lay past the guess.
The gathers were accepted without them, and `seal`, `status`, `wait` and `get` all exited 0.

## What counts

Only the last of these was built. The others were argued.

| option | why not, or why |
| --- | --- |
| Every sealed name that no task reads | Notes, thumbnails and another camera's frames lie under the same prefix |
| Widen the numeric holes of the templates | A table of rows has no templates, and a list such as `{1,2,5}` has no range |
| Each task reports the files that it left | Exact on every node, but it needs a stored fact for each folder |
| **A name that differs from the inputs only in a number that varies among them** | It needs no stored state, and treats templates, lists, rows and wrong padding alike |

Only the seals under which the plan reads something count. Otherwise a plan for sols 1 to 3 would fail its `wait` once sol 4 was sealed.
A reader in any plan excuses a name, so a range may be split over plans. Asking for the same kind of task was rejected: it would alarm a quick look at the first frames.
The price is that a short range stays silent if another plan does something else with the rest. A task that takes a folder whole excuses none of its files.
At first cancelled and replaced tasks excused names too, so a revision could narrow a range in silence. And `wait` on a revision saw only the ranges of the tasks that it changed.

`wait` exits 1, since a warning on standard error reaches no script. A plan that samples on purpose gives `--allow-unread`.

## Cost

Nothing is kept. Each answer unpacks the plan's seals away from the node's thread, and skips from header to header in each folder. Other plans are read only if something is left over, one at a time.
For a plan of 200,000 tasks in a debug build on a loaded machine, an answer took 0.5 s with 400,000 sealed names, and 2.4 to 3.4 s with 2 million. Folders were not timed.

That hid a product. With ten plans over those 2 million names, an answer took 8.5 s and a plain `status` 90 s. Four callers at once took all the threads for views,
so that the `wait` of a one-task plan went from 0.01 s to 2.7 s. Now one large search runs at a time, and the list of plans gives them 3 s in all and says which it left out.
A cache was not tried: any order, seal or plan would have to end it.

## What it cannot tell

- Data that is not sealed, and the files of a folder that is on other nodes. `status` and `wait` say how many folders that is, and Python warns. `wait` gives results that are on their way 20 seconds each.
- A plan that reads one name of a prefix has no range.

## Misspelt inputs

`check` passed a gather of `mesh/{1..4}/corse`, and expected it on time. A refusal would be wrong, since any name may yet be put or be made by a later plan.
So it is a warning, and the outlook does not expect the readers. An input counts if nothing makes it, and it is a wrong output of a task with several, is one letter
from an output, or lies outside a range of outputs. An output that is built on the input is never what was meant, which spares raw `scan/1` beside `scans/1`.

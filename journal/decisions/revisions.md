# Revisions: a corrected file runs only what it changes

## The problem

A name is bound once. In a model's trial as a planner, a program lacked a module, and 39 of 72 tasks failed. After the fix, the same file was
refused. `redo` gave names that no other plan read, and could not change an argument. Snakemake reran 4 of 50 jobs for one changed input.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
| --- | --- |
| Bind the name again | A cut-off rover finishes the old task under it, so one name has two results. See [raised versions](../bugs/raised-version-strands-open-plans.md) |
| Name every result by a hash of its task | Every plan pays, and names no longer match templates |
| A revision for the plan, and on request one more for each plan that reads it | Without the request the readers are stuck behind cancelled tasks. With it, a crash between two submissions leaves half a fix |
| **One plan that lists the tasks which it replaces, in any plan** | It is one commit with its cancels. "Latest" is then a fact about each name: the task that nothing replaces |

Two revisions that are made apart therefore fork only the names that both replace. A third runs those again. It would be thriftier to keep one
side, but a plan needs a task, and a join that kept everything would have none.

## What counts as a change

A task with a result is kept if its program, version, arguments and inputs are the same. One without a result must have the same deadline,
priority and needs too, since more `memory` is a usual fix. Failed, cancelled, flagged and withdrawn tasks always run again.

A planner may well hand in only the changed block. That would cancel the rest, so a file is refused if it drops a task that anything still reads.

## Finding them

Finished plans lie on disk, indexed by their own names and the prefixes of their outputs. `NAME@TAG` begins with `NAME`, so the second index
finds what replaces a name. A revision that only adds names needs the first, which is why revisions are numbered. No index of finished plans has
their inputs, so the search for readers goes through the open plans and those from a week before the revised one on.

## What a model found in testing

A model that had not written the code found these within half an hour. The acceptance scenario had passed, since its programs ignored their inputs' names.

| wrong guess | what happened | now |
| --- | --- | --- |
| A tag is only a name | Input files are named after their datasets. A gather of `*.csv` left the revised input out, and was accepted | A derived plan lists the tags that it added, and its programs see none. Cutting off whatever looks like a tag would also cut a planner's `model@0123abcd` |
| The task that nothing replaces is up to date | A reader that was submitted in a cut, or retried later, is built on the old input | `--latest` refuses it. At first it looked only 8 plans upstream, and gave a stale result beyond. It now walks all that the result is built on, with a bit for each task |
| A new task needs a tag too | Its plain name stayed free, so another plan or a put could take it | It has its plain name |
| What replaces a name makes one like it | Not if it drops the task. Dropping and adding it again looked like a fork | The plan's numbered revisions are asked too |
| An accepted result can be kept | It may have been released and deleted | It is made again if a changed task reads it |

## Not built

A revision of a standing plan changes one repeat, and not the template of later ones.

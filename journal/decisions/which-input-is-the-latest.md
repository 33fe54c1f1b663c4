# Which version of an input a repeat reads

## The problem

An input can have revisions and redos, and revisions of other plans copy both. Repeats took the candidate whose plan began last, and releases undid that choice with other code.
Testers that are models found seven ways in which a repeat read an old or withdrawn result, or lost the one that it was to read.

## The rule

`Directory::stands_for` maps a name to those for which it may be read. `Chooser`, in the crate `plan`, ranks a task and its redos, each as it now stands:

1. A redo is out if it is withdrawn or cancelled, or is built on a redo that is.
2. One that is up to date comes first. A redo is not if it reads a replaced result, if what it redoes has been written again, or if it is built on such a redo.
3. The original gives way if it is withdrawn or cancelled.
4. The last that a planner wrote wins, by the recorded submission. A copy has the date of what it copies. So has a task that its own file ran again only for its inputs' sake.

## Options that lost

| option | why |
| --- | --- |
| Only mend the dates | A redo from the far side of a cut is later than the correction that it has not heard of. The texts must be compared |
| Judge each redo by itself | After `redo geo` and `redo cal --reading`, a correction of `geo` takes along only the original table. The redo is the last written, and is built on the old text |
| Date every task of a revision's file by that revision | Correcting the flat runs the table again, on the dark frame that had been redone |
| Use the trace of withdrawn and outdated results | It is made away from the node's thread, in a layer above the one that makes repeats |

## What it leaves

A rerun and a redo of the same text are put in order by wall clocks. Both are then of the right arguments and inputs.

## A mistake on the way

The first version gave substitutes to plans that do not repeat. Three older tests of outdated results caught it.

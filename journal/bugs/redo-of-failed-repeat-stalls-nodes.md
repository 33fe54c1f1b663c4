# One failed task made a redo stall every witness

**Found by** a tester that is a model, with [a script](../../tests/bugs/redo-of-failed-repeat-stalls-nodes/README).

**How it showed.** A repeat of 200,000 tasks had one failure. A redo of its input stopped each witness for 11 seconds, and again at a start.

**Cause.** [A fix](redo-revives-failed-repeat.md) has a witness look at a task's namesakes in other rounds. It matched every task by name, once for each batch that changed.

**Fix.** It matches from the side that has fewer tasks: the other round's failed ones, or the ones that it is voting on.

**Test.** Only the script, which compares processor time, so CI does not run it. The home now takes 4.5 CPU seconds, against 4.1 in the control and 11 before.

**What is left.** By reading, a large repeat in which most tasks have failed costs as much as before.

# A redo hid why a repeat's task had failed

**Found by** a tester that is a model, with [a script](../../tests/bugs/redo-hides-why-repeat-failed/README).

**How it showed.** After a redo made the repeat again, the task stayed `failed`. But `logs` knew no failed run, and `why` said that the cause had gone.

**Cause.** [A fix](redo-revives-failed-repeat.md) has rounds share the verdict, and the runs stay with the round that had them.

**Fix.** Both views look in all rounds, through `in_all_rounds`. We first had `why` give the earlier round's own dead end, and it then said that the runs differed, which was false too. It now names the nodes of the failed runs.

**Test.** CI runs the script, which fails without the fix.

**What is left.** By the tester's account, a task whose runs had differed, and that reads the redone input, still gets the old words.

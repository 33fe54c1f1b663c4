# The advice of `withdraw` hit another plan's results

A tester that is a model saw sound results withdrawn by doing as the note said.

**Cause.** The note named a whole revision, which also held other tasks.

**Fix.** It gives a command with just the tasks that stand for those that were named.

**Test.** `withdraw_names_only_the_revised_tasks_that_stand_for_those_it_was_given` in crates/corvid/tests/planner/reacting/revisions.rs failed without the fix.

**Cost.** It lists each revision's tasks, and the note can be long.

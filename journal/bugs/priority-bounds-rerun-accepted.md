# A revision ran accepted tasks again for a changed `most` of their priority

A tester that is a model saw it once.

**Cause.** `work_of` compared all of a priority that comes from a finding, though no result depends on its field or bounds.

**Fix.** It compares only whether there is one, since the program does not see that input.

**Test.** `an_accepted_task_is_kept_though_the_bounds_of_its_priority_change`.

**Cost.** None.

# A large redo that was given on both sides of an upgrade was accepted twice

**Found by** a tester that is a model, on real nodes of 0.7.0 and of the change that [keeps templates in large redos](redo-of-large-plans-fills-memory.md). [Its report](../../tests/bugs/large-redo-accepted-twice-in-upgrade/README) has the details.

**Cause.** Two plans were of one file only if their blocks were equal, and 0.7.0 spells out what now keeps its templates. So the two were not rivals.

**Fix.** Two redos are compared task by task, since no planner wrote their blocks.

**Test.** `a_redo_with_templates_is_of_the_same_file_as_one_that_is_spelled_out` in crates/core/tests/plan/heavy.rs. The script needs a build of 0.7.0.

**Cost.** Two redos of one name and size are spelled out to compare them, up to the first difference.

**Left open.** By reading, a large revision that is given on both sides gets two tags. That is a fork, which is reported, and which one more revision joins.

# A task that was named like a redo lost the version that it named

A tester that is a model saw a revision swap `mesh@TAG` in the task `baseline/map` of plan `baseline`, because another plan had a task `map`.

**Cause.** Nothing marked a redo, so `origins` told one by its name and inputs. A first fix compared the kind and arguments too, which only made the guess fail less often.

**Fix.** A redo lists the inputs to which it has added a tag, in the new key `PlanKey::Tagged`. The guess is gone. A planner's file never has the key, nor has a redo that adds no tag, so those keep their ids.

**Test.** `a_task_that_is_written_just_like_a_redo_keeps_its_version` failed without the fix. The script is tests/bugs/namesake-loses-named-version.

**Cost.** A key in format 1.7. A redo that 0.5.0 made of a revision's task has the bytes of a file that names those versions, so it keeps them. Make it again to have it follow revisions.

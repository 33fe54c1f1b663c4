# Without the sandbox, `rmdir ../out` broke every later run of the slot

**Found by** a tester that is a model.

**Cause.** The warden reset its folders after each run, but took them to be there.

**Fix.** Without the sandbox, it makes whichever is missing or no folder, and enters the working folder again.

**Test.** `reuse::a_task_without_the_sandbox_may_remove_its_folders` in crates/runner/tests/tasks, which failed before.

**Cost.** About ten system calls for each such run.

# restart-makes-newer-program-the-rollbacks

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [rollback-runs-newer-program](rollback-runs-newer-program.md). The code before those fixes did not have it.

**How it showed.** Version 2's program was installed ahead of its fleet file, and the rover restarted. After a rollback it ran that program as version 1, and the result was accepted.

**Cause.** Each start noted the installed files as the held version's own.

**Fix.** Only the first start on a version does.

**Test.** `a_restart_does_not_make_the_next_versions_program_that_of_a_rollback` in crates/daemon/src/programs.rs failed before.

**Cost.** A program that was rebuilt under one version needs a `touch` if it is put back ahead of a rollback's fleet file.

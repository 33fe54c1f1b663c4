# rollback-runs-newer-program

**Found by** a tester that is a model, on real nodes.

**How it showed.** A stopped rover was given version 2's fleet file and its `/opt/job`, and held the program back for want of a `touch`. Version 1 was signed again.
The rover ran version 2's program as version 1, and the result was accepted.

**Cause.** [An earlier fix](old-program-runs-after-late-mount.md) noted whatever was installed at a change of the fleet file as the program of the version that was being left.

**Fix.** A program counts as a version's own only if the node has started on that version with it, and did not hold it back. Any other that is there at a rollback is old
until it changes. So it is if the command goes back too, provided that a version in between called for a new program.

**Test.** `a_program_that_came_with_a_later_version_does_not_run_after_a_rollback` in crates/deploy/tests/init.rs failed before. The tester's script passes.

**Cost.** A program that is put back before the fleet file comes needs a `touch`, if any of its command's files has another time than at the node's first start on that version.

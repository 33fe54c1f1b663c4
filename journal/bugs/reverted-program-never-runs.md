# reverted-program-never-runs

**Found by** a tester that is a model, on real nodes.

**How it showed.** A bad release was undone: under a third version, with an earlier command, or by a rollback as the manual describes it. Every node held the right program back.

**Cause.** [An earlier fix](old-program-runs-after-late-mount.md) took each of the last 16 programs that a node had seen under another version for old, whatever had come in between.
It also kept only one version for a program that had served two.

**Fix.** Only the last step counts. When the version changes, a node decides once whether what is there is old, and forgets what was old before. It keeps one stamp for each version.

**Tests.** `a_rollback_runs_the_program_that_is_put_back_and_no_other` and `a_new_version_may_go_back_to_an_earlier_command` in crates/deploy/tests/init.rs failed before.
The tester's script passes in all four ways.

**Cost.** Version 1's file passes for an installation of version 3, if it is moved back after version 2's has stood there. That cannot be told from an undo.

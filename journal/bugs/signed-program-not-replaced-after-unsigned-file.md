# signed-program-not-replaced-after-unsigned-file

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [reverted-program-never-runs](reverted-program-never-runs.md), which caused it.

**How it showed.** A rover had once started on an unsigned fleet file. It did not install a program that was later signed with `--same-output`, and ran none of that kind's tasks.

**Cause.** The files with which a node had started on a version were never taken for old under that version, even where a signed hash said otherwise.

**Fix.** That exception is only for kinds with no hash.

**Test.** `a_signed_program_is_due_for_replacement_after_a_start_on_an_unsigned_file` in crates/daemon/src/programs.rs failed before.

**Cost.** None is known.

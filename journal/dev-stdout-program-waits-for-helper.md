# dev-stdout-program-waits-for-helper

**It is open.** A tester that is a model found it on real nodes, in a trial of the fix for [suspension-cuts-accepted-output](suspension-cuts-accepted-output.md), which caused it.

**How it showed.** A program that opens `/dev/stdout`, and leaves a helper that prints to `/dev/null`, fails at its time limit. 0.3.0 accepted it.

**Cause.** The warden shares the descriptor with such a program, so it cannot learn when the task has closed it. It could look at the helper's descriptors. No code was tried.

**Test.** `a_program_that_opens_standard_output_waits_for_a_helper_that_cannot_write_it` in crates/runner/tests/tasks/known_issues.rs shows it.

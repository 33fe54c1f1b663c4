# An output that a revision adds comes from another run than those that it keeps, and nothing is flagged if the program varies

A tester that is a model saw it. It is open.

**Cause.** Outputs are compared only within one plan. Running all of them again would also replace accepted results, and all built on them, for programs that do not vary. No fix has been tried in code.

**Advice.** Keep programs deterministic, or change an argument too.

**Test.** `an_output_that_a_revision_adds_agrees_with_the_kept_one_or_is_flagged` in crates/corvid/tests/planner/reacting/revisions.rs is expected to fail.

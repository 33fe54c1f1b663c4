# An output that a revision added came from another run than those that it kept, and nothing was flagged if the program varied

A tester that is a model saw it.

**Cause.** Outputs are compared only within one plan.

**Fix.** When a revision runs one output of a task in its file, it runs them all. That covers an output that failed, was cancelled or was deleted too.
That alone did not help: an added output has no tag, so `outputs_with` did not find the others, and it still ran alone. It now goes by plain names.

**Test.** `an_output_that_a_revision_adds_agrees_with_the_kept_one_or_is_flagged` failed without the fix.

**Cost.** What is built on the other outputs runs again, even if the program does not vary.

**Still open.** An output stays, with a warning, if an accepted result that cannot be made again is built on it. A deleted output of another plan is made again alone, with none.
Both need a comparison across plans. `an_added_output_is_checked_against_one_that_must_stay` is expected to fail.

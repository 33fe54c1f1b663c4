# An output that a revision added came from another run than those that it kept, and nothing was flagged if the program varied

A tester that is a model saw it.

**Cause.** Outputs are compared only within one plan.

**Fix.** When a revision runs one output of a task in its file, it runs them all. That covers an output that failed, was cancelled or was deleted too.
That alone did not help: an added output has no tag, so `outputs_with` did not find the others, and it still ran alone. It now goes by plain names.

**Test.** `an_output_that_a_revision_adds_agrees_with_the_kept_one_or_is_flagged` failed without the fix.

**Cost.** What is built on the other outputs runs again, even if the program does not vary.

**Still open.** An output stays, with a warning, if an accepted result that cannot be made again is built on it. A deleted output of another plan is made again alone, with none.
Both need a comparison across plans. `an_added_output_is_checked_against_one_that_must_stay` is expected to fail.

**Why it is no wrong answer.** Each output is a task of its own, with one accepted result, which is what its program wrote for its arguments and inputs.
The manual requires a program to give the same bytes for the same inputs. For one that does, an output that runs alone is byte for byte what a joint run gives.
For one that does not, Corvid promises only to flag two runs of one task that differ, and here each task runs once. The same program is not flagged in a plain plan either, unless
chance or `verify` runs it twice. So what is missing is one chance to catch a broken program. The other ways cost a right answer: running all outputs again replaces an accepted
result by a task that can never run, and refusing the revision blocks a correct program.

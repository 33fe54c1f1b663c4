# The finding that a kind varies came and went

**Found by** CI, in one run of `a_kind_whose_bytes_vary_is_named_with_the_file_that_differs`: `kinds` and `nodes` named the kind, and `status` a moment later did not. No release has it.

**Cause.** A kind varies between runs if more than half of the like nodes that have checked it differ. Since [a check counts at its first run](checks-that-never-end-blame-a-sound-node.md), a node's first card has one unclear check.
That made it one of those nodes, and one that did not differ. Two that had wavered named the kind, and two more whose first runs had *differed* took that back until a later card came.
This was found by reading, and staged. The run in CI was not repeated.

**Fix.** A node counts on either side only once one of its checks has agreed, wavered or contradicted.

**Test.** `a_check_that_awaits_its_second_run_does_not_take_back_that_a_kind_varies`, which failed before.

**Cost.** Two faulty likes can name a kind while all others have only unclear checks. They could already while the others had none. Agreements still take the finding back.

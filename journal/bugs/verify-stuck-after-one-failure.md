# verify-stuck-after-one-failure

**Found by** two testers that are models, on real nodes. The other called it `verify-after-a-failure-never-ends`. It was so at a728b13 too.

**How it showed.** A `verify` task with two hosts failed once on one, and then succeeded on the other. It stayed `saved` for good, with attempts left and all nodes idle.

**Cause.** "Has this node had its turn?" had two answers. The holder of a token let itself try again once every host had tried. But sending, welcoming and claiming all refused any node that had tried, so the token never went back.

**Fix.** All four ask `has_had_turn`.

**Test.** `a_task_that_only_two_nodes_may_verify_ends_whichever_runs_fail` in crates/core/tests/nodes/dead_ends.rs failed before.

**Cost.** None.

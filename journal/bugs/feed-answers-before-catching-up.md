# The feed announced a withdrawn result after a restore

**Found by** a tester that is a model, with [a script](../../tests/bugs/feed-answers-before-catching-up/README).

**How it showed.** A home that was restored from a backup announced as `final` a result that it had itself withdrawn. A read said `catching_up`, and the event never came again with its mark.

**Cause.** Every view but the feed asked whether the node had synced.

**Fix.** The feed keeps its events until then, unless the call has `stale=true`, as other calls do. A refusal would have ended Python's `feed`, so it answers with no events. [The other hold on reads](feed-announces-result-behind-unread-plan.md) had the same gap.

**Test.** `a_rolled_back_node_does_not_serve_a_result_whose_withdrawal_it_forgot` now reads the feed too, and failed without the fix.

**Cost.** A rover that restarts out of contact announces nothing to a reader without `stale`. That reader could not have read the results either. A result's ten minutes still begin at the start, and not at its event.

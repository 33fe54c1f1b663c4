# `amend` could apply its deadline and not its priority

**Found by.** A tester that is a model, on real nodes.

**How it showed.** The node was killed during `amend p --priority 9 --deadline 1h`, and came back with the new
deadline and the old priority.

**Cause.** The command sent two orders, each with a commit of its own.

**Fix.** The API has one more action, `amend`, with both values. The node checks both, and gives them in one
commit.

**Options that lost, and where else I looked.** At first this left out Python, the console and [the repeats of a standing plan](amend-of-repeats-half-applied.md).

**Test.** `scripts::an_amendment_of_priority_and_deadline_is_given_whole_or_not_at_all`.

**Cost.** Such an order is not given in parts, so for millions of tasks the node's loop waits for all of it. The
command needs a node that knows the action.

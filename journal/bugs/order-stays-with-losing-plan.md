# An order for the losing id of a file is not passed on

A developer that is a model read it, in [one file across a rollout](../decisions/one-file-across-a-rollout.md).

**How it shows.** One file is submitted on both sides of a cut, with two versions of its kind. A task is cancelled on the side whose plan goes on to lose. The winner's task runs and is accepted, two days after the sides have met.

**Cause.** Orders are passed on to revisions and between the ids of a standing plan, but not between ordinary rivals.

**Fix.** Orders are copied between rivals as soon as a node knows both. Cancelling one id is also how a planner chooses between them.
So a cancel or retry that is given where both are known has an id of another kind, and is not copied. Nor is one of 0.5.0.

**Tests.** crates/core/tests/nodes/orders/rivals.rs. The first is the case that was expected to fail, with an amendment and a retry added. The second has a planner choose.

**Cost.** A cancel on one side of a cut stops both plans, as it does when the file has one id. The winner may have run the task before the sides meet.

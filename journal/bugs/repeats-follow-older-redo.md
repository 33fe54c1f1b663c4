# Repeats followed a redo from before their standing plan

**Found by** a tester that is a model, on real nodes. It took a standing plan with a `start`. [Its report](../../tests/bugs/repeats-follow-older-redo/README) has the details.

**Cause.** A guess at the time of submission, a day before the first repeat, won over the record of it.

**Fix.** The record decides. Without one, the guess is the latest time at which it can have been, and the arrival of a record causes a review.

**Test.** `a_redo_from_before_the_standing_plan_is_passed_over_whatever_its_start` in crates/core/tests/nodes/standing/renewals/latest.rs failed before.

**Cost.** A standing plan that has followed such a redo goes back to what its file names, at the upgrade.

# A revision cost another plan its edition

A tester that is a model saw a lander's gather get no edition after a rover revised its own plan.

**Cause.** The gather moved to a revision whose only home had none of its inputs.

**Fix.** A revision starts with the homes of the plan that it corrects, unless it changes `home`, and with those of any other plan whose gather it takes along. Retired nodes are left out.

**Test.** `a_home_still_makes_its_editions_after_a_revision_on_another_node` in crates/core/tests/nodes/revisions/times.rs failed without the fix.

**Cost.** All of a revision's results travel to each of those homes, and each makes its own edition.

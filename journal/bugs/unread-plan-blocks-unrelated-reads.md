# An absent rover's plan blocked unrelated reads for good

**How it showed.** A tester that is a model tried to break [the hold on reads](unread-upstream-plan-serves-withdrawn.md). A lone rover took a large plan, withdrew one task, and had one short contact.
Every lander then refused an older, unrelated mosaic of 300 inputs, even after the rover was retired. 0.7.0 did not do that.

**Cause.** The hold lasted for as long as the plan's file was missing, and covered any result whose origin was too wide to follow.

**Fix.** It leaves out results that were made before that plan began, and ends once the plan's homes are gone, as the wait of releases does. A wrong wall clock can then let a result through, as 0.7.0 always did.

**Later results.** A bulky plan's [gist](unread-namesake-blocks-acceptance.md) now has the outline of its outputs. A result is served if no plan behind it can read a name in the outline of any unread plan.
`a_wide_result_is_held_back_only_if_the_outlines_lead_to_the_unread_plan` tests that, and the tests of copies, editions, rivals and twins now run with gists.

**What is left.** A later result of over 256 inputs still waits if that plan has no gist, if the outlines meet, or if over 64 plans lie behind it. `known_issue_without_a_gist_a_wide_result_is_held_back` is expected to fail.

**Test.** [The script](../../tests/bugs/unread-plan-blocks-unrelated-reads/README), which CI runs. It failed before.

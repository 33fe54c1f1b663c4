# An absent rover's plan blocked unrelated reads for good

**How it showed.** A tester that is a model tried to break [the hold on reads](unread-upstream-plan-serves-withdrawn.md). A lone rover took a large plan, withdrew one task, and had one short contact.
Every lander then refused an older, unrelated mosaic of 300 inputs, even after the rover was retired. 0.7.0 did not do that.

**Cause.** The hold lasted for as long as the plan's file was missing, and covered any result whose origin was too wide to follow.

**Fix.** It leaves out results that were made before that plan began, and ends once the plan's homes are gone, as the wait of releases does. A wrong wall clock can then let a result through, as 0.7.0 always did.

**What is left.** A later result of over 256 inputs still waits for that rover, for up to the `silence`. Going by the plans' outlines would end that, and was not tried. That part has no test.

**Test.** [The script](../../tests/bugs/unread-plan-blocks-unrelated-reads/README), which CI runs. It failed before.

# A second repeat of a put was deleted on an earlier release

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/second-repeat-lost-to-earlier-release/README). A cut-off rover put a file again after each of two releases. The last put read `saved`, and then every node deleted it.

**Cause.** A rescue moves items to a new pack, and the renewal stayed with the old one. A node that never had that pack knew only the one in which the items were born, and took them for released.

**Fix.** `carry_renewals` copies the standing renewals of every pack that is known to have held the items. A rescue, a salvage and a start that finds a salvage unfinished all call it.

**Test.** `a_second_repeat_outlives_the_releases_before_it` in crates/core/tests/nodes/puts/standbys.rs, which failed before. It has a rescue, and a salvage that a restart interrupts.

**Cost.** The new pack's keepers read it once, to confirm the renewal.

**A wrong guess.** A wiped lander seemed the simplest node that never had the pack. But it copies the book's pages, and so the first test passed without the fix. It now asks a rover.

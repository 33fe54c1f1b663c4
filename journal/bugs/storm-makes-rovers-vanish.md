# A storm made every rover seem to have stopped

**Found by** a model that read [the rule for rovers that vanish](../decisions/stragglers.md#a-rover-that-stops), and shown in the simulator.

**How it showed.** Four rovers each had one steady link, to a lander. A storm of two hours broke all four. The lander claimed 160 of 300 tasks, which the rovers were running too.

**Cause.** A node has vanished once all its steady peers say that they lost it. The lander said so of each, and took its own word.

**Fix.** A node takes that word back if more of its links have broken within five minutes than it has left. The other choice was for the heir to weigh its own isolation, but that is known only after a quarter of the `silence`,
and would miss landers that keep their links to each other.

**Test.** `rovers_keep_their_tasks_in_a_storm_that_breaks_every_steady_link` in crates/sim/tests/sim/stragglers.rs failed before.

**Cost.** If most of a node's peers die together, or its only one does, their tasks wait as those of any silent holder do.

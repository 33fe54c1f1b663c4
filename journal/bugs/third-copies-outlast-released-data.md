# Released data went before third copies

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/third-copies-outlast-released-data/README). Two landers took a large put, deleted a released map that a cut-off rover had pinned, and kept all their third copies.

**Cause.** Stowed cache was freed only if an estimate said that the item would not fit, and that counted released packs as free. Cache in memory also went only down to a sixteenth of the disk, which was the avoidable part of an older known issue.

**Fix.** In [the ladder](../decisions/one-ladder.md), all idle cache goes before any released pack, stowed or not.

**Test.** `third_copies_all_go_before_what_is_released_or_pinned` in crates/sim/tests/sim/third_copies/ladder.rs. Before, it lost 4 of 25 released packs beside 6 third copies.

**Cost.** A keeper that is full of released data caches only what some node waits for.

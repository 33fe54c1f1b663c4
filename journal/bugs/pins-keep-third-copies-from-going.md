# A lander with pins turned frames away, and kept its third copies

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/pins-keep-third-copies-from-going/README). It took 22 of 45 frames, with 55 MB of stowed third copies on a disk of 100 MB.

**Cause.** The estimate of the room at hand counted pinned copies, which no guest may displace. So stowed cache was never freed.

**Fix.** No estimate skips a rung of [the ladder](../decisions/one-ladder.md).

**Test.** `third_copies_all_go_before_what_is_released_or_pinned` in crates/sim/tests/sim/third_copies/ladder.rs crosses pins and releases with stowing, guests and sizes. It failed before, at a case with a release.

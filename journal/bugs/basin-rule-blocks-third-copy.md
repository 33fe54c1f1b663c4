# A lander of the same basin kept third copies from going to another

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/basin-rule-blocks-third-copy/README). It had only letters, or had lost its links. The data had no third copy after 99 hours, beside an empty lander.

**Cause.** The basin was a filter, which also held for late packs. And a station that had only letters counted as a taker.

**Fix.** Any station will do for a late pack. One that has only letters is no taker, and each keeper's profile names those for the other.

**Test.** `a_third_copy_does_not_wait_for_a_station_that_has_only_letters` and `a_third_copy_goes_to_another_basin_in_time_though_its_keepers_restart` in crates/sim/tests/sim/third_copies/words.rs. Both failed before.

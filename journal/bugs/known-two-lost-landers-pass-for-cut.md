# Two lost landers passed for a cut

The swarm [found it](seeds-that-still-fail.md#two-lost-landers-pass-for-a-cut), and a tester that is a model wrote [a script](../../tests/bugs/known-two-lost-landers-pass-for-cut/README) for real nodes. Four sols later the third copy was still the only one, and `status` said that all data had a third copy.

**Cause.** Two that are lost together may never be overdue. Mere silence called only on a keeper, and `status` left out only overdue nodes.

**Fix.** Silence of both keepers calls on a lander or archive that has the pack. And a keeper's count of 0 is unknown once its news is older than it takes to be overdue, so `status` names it as not counted.

**Test.** `a_third_copy_is_copied_once_both_keepers_are_silent` and `two_lost_landers_do_not_count_though_only_the_third_met_them` in crates/sim/tests/sim/third_copies.rs, which were marked to fail. Seeds 2035060205 and 2035060510 pass.

**Cost.** A lander that is only cut off for the `silence` takes tokens for its third copies, so they no longer make way for its rovers' data, and it copies them to rovers. A node in a cut does not say that all data has a third copy.

**What is left.** The repair still waits for the `silence`, since until then the node sees the same as in a cut.

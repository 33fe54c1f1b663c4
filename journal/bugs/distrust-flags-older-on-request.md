# A `distrust` flagged older outputs that are sent on request

**Found by** a tester that is a model, with [a script](../../tests/bugs/distrust-flags-older-on-request/README).

**How it showed.** Twelve hours after the order, the home flagged right outputs from two hours before it, which a lander stored.

**Cause.** The home took its own lack of a copy for a sign of a release. The nodes that had one knew its age, and had no way to say so.

**Fix.** A node that stores a faulty node's result posts its time. One that nobody has dated is flagged only once a release reaches it, or every node has had the chance. [The design](../decisions/doubts.md) has the rest.

**Test.** `later_results_are_flagged_and_earlier_ones_are_not_under_any_twists`, in crates/sim/tests/sim/distrusts.rs, with `OnRequest`, and `a_result_that_is_lost_is_flagged_once_all_have_had_the_chance_to_date_it`.

**Cost.** About 16 bytes for each such result, once. A result that only absent nodes store is not flagged until they return, or have been silent for the fleet's `silence`.

# pinned-result-hidden-by-twin

**Found by** a tester that is a model (record), on real nodes at a728b13.

**How it showed.** A rover refused its pinned copy from the moment that it heard of an equal result of another plan, and never asked for that one.

**Cause.** The read needed both results, while a pin counted as met by any copy.

**Fix.** The landers' [comparison](released-twin-hides-kept-result.md) now reaches the rover. And a pin is met by the same rule as a fetch or an input, `has_final_copies`, so it also brings the accepted run
when the pinned one loses.

**Test.** `a_pinned_result_stays_readable_when_an_equal_twin_turns_up` in crates/core/tests/nodes/names/verdicts.rs.

**Cost.** None beyond the new shard.

# late-twin-never-compared

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** A result reached the landers before it was accepted, after its twin was released. If the twin's plan
had the lower id, the two were never compared.

**Cause.** `call_for_rivals` watched only the task with the lower id.

**Fix.** It watches both.

**Test.** `a_twin_that_is_accepted_late_is_compared_with_one_that_has_been_released` in
crates/core/tests/nodes/names/sources.rs.

**Cost.** None.

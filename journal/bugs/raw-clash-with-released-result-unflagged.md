# raw-clash-with-released-result-unflagged

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** A cut-off rover put raw data under a task's name. The result was built on and released. Nothing was
flagged, and the raw data was `not_here` on its holders.

**Cause.** A roll was compared only with results on the shelf, and raw data was refused only beside the result's bytes.

**Fix.** A roll is compared with the kept fingerprints too. Raw data under the name of a flagged task is refused on
every node, also before the task is accepted.

**Test.** `raw_data_is_compared_with_a_result_that_has_been_released` and
`raw_data_under_the_name_of_a_flagged_task_is_refused_before_the_task_is_accepted` in
crates/core/tests/nodes/names/sources.rs.

**Cost.** One look-up of producers for each name in a roll.

**What that left.** Raw data that equalled a released result was read only by its hash, as its holder could not tell that they were equal. A holder of raw data under a task's name now
[asks](k11-uncompared-after-a-lost-home.md) for the accepted fingerprint. Equal data is then given to readers and tasks, and a withdrawal of the result covers it.
`raw_data_that_equals_a_released_result_is_read_by_name` failed before. It costs two entries in the ledger for each such name.

# raw-under-skipped-name-ignored

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** Raw data under the name of a skipped task was served unflagged, and so was a gather without it.

**Cause.** Only a result could clash with raw data.

**Fix.** A skipped task whose name a roll binds is flagged, whichever is heard of first.

**Test.** `raw_data_under_the_name_of_a_skipped_task_is_flagged` in crates/core/tests/nodes/names/sources.rs.

**Cost.** None.

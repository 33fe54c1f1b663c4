# released-results-refuse-raw-put

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [delivered-result-deleted-unread](delivered-result-deleted-unread.md), which caused it.

**How it showed.** A planner released results to make room for a put, and the put was still refused for up to 20 minutes.

**Cause.** A released result now waited for its readers. On a keeper it was no spare copy, so raw data could not displace it.

**Fix.** Such packs count as room for raw data, and go when announced results do. Each is judged once more first, in case a pin has come.

**Test.** `a_released_result_that_is_kept_for_its_readers_gives_way_to_raw_data` in crates/core/tests/nodes/room.rs.

**Cost.** None.

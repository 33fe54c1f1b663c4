# fetch-used-up-by-losing-run

**Found by** a tester that is a model (record), on real nodes at a728b13.

**How it showed.** A cut-off rover asked for a result, got a neighbour's wrong run, and never fetched the accepted one in its next contact.

**Cause.** Any copy that arrived ended the request.

**Fix.** A request stands until what is here is raw or accepted and nothing is left to compare, or its day is over. While a provisional copy is here, nothing is asked of others.

**Test.** `a_fetch_is_not_used_up_by_a_run_that_loses` in crates/core/tests/nodes/names/verdicts.rs.

**Cost.** A full node that evicts a provisional copy fetches it again.

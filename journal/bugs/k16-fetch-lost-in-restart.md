# K16: a fetch request is lost in a restart

**Found by** reading. The API's page stated it as a limit, and the planner's guide did not.

**How it showed.** A rover that was asked for a dataset while cut off, and restarted, never fetched it. A result that it had to fetch for a delivery to itself could be lost that way too.

**Cause.** Requests were only in memory.

**Fix.** Each step writes the names that are newly asked for as one record, which is deleted once none of them stands. A client that asks again writes nothing.

**The option that lost.** Reading them back from the node's published wants. Those hold at most 512 names, and mix in the inputs of tasks.

**What is left.** A full node still deletes fetched data that nobody has read, for raw data. A pin prevents that.

**Test.** `a_fetch_outlasts_restarts_until_it_is_met` in crates/core/tests/nodes/names/verdicts.rs.

**Cost.** A new record in disk format 1.5, of 12 bytes a name. After a restart, a name that was fetched and evicted is fetched again while another of its record stands.

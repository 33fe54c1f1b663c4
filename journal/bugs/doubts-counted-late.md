# Results in doubt were counted late, and read like sound ones

**Found by** a tester that is a model.

**How it showed.** After a `distrust`, a plan read "all accepted" for half an hour while `tasks` had ten in doubt. `get` and the console served them with no remark.

**Cause.** The counts came from a search that ran every 30 minutes, and a read did not ask.

**Fix.** A task is looked at within a quarter of a second of any change. A read has the header `corvid-in-doubt`, which `get`, the console and the Python client pass on. [The design](../decisions/doubts.md) has the rest.

**Test.** `counts_of_results_in_doubt_follow_within_seconds`, in crates/sim/tests/sim/distrusts.rs, and `a_node_that_computes_wrongly_is_named_with_its_results_in_doubt`.

**Cost.** None. **Still open:** a result that is built on one in doubt has no mark until that is flagged. Tracing it as flags are traced would begin again at each check, and a walk at each read grows with a gather's inputs.

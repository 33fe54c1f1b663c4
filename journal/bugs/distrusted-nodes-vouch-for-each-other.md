# Two distrusted nodes vouched for each other

**Found by** a tester that is a model, with [a script](../../tests/bugs/distrusted-nodes-vouch-for-each-other/README).

**How it showed.** Two distrusted rovers confirmed each other's wrong bytes for a `verify` task. It was never in doubt, and `--ran-on` listed it for neither.

**Cause.** Any other node's equal run counted as proof.

**Fix.** Only a node that is not faulty vouches. Doubt and `--ran-on` both go by `TaskCell::standing_runs`. [The design](../decisions/doubts.md) has the rest.

**Test.** `distrusted_nodes_do_not_vouch_for_each_other`, in crates/sim/tests/sim/distrusts.rs.

**Cost.** None. A check's mark does not name its node, so it stands if that node is found faulty later.

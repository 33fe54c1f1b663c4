# Tasks lost the field `empty`

**Found by** a tester that is a model, [on real nodes](../../tests/bugs/tasks-drop-field-empty/README).

**How it showed.** Rows of /v1/tasks and `tasks --json` lack `empty` on a node that has not got the result, so row["empty"] raises KeyError in scripts and with d5aee4c0's Python client.

**Cause.** [An earlier fix](tasks-call-empty-result-full.md) left the field out where the node cannot tell.

**Fix.** It is null there. The Rust client of 0.5.0 cannot parse that, and [gets `false`](previous-command-cannot-list-tasks.md).

**Test.** `a_node_without_a_result_does_not_say_whether_it_is_empty` in crates/corvid/tests/planner/reacting/folders.rs failed without the fix. The tester's script and its control pass.

**Cost.** A program of the user's that insists on a boolean must allow null.

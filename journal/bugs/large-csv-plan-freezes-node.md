# large-csv-plan-freezes-node

**Found by** a tester that is a model (clients), on real nodes at a728b13.

**How it showed.** `submit` of a CSV plan with 600 meshes and one more urgent hazard map that reads one of them never
returned. The engine spun for good. `redo` of 512 or more such tasks did the same.

**Cause.** `Plan::block_index` caches where each block ends. `Draft::table` filled that cache while it worked out
urgencies, then cut the blocks by urgency, and returned the plan with the old cache. `block(task)` then gave a block that
ends before the task, so `by_block` never advanced.

**Fix.** `Draft::table` returns the plan with an empty cache. No other code changes the bounds of a plan's blocks, and the only
other cache, `outlines`, is of names, which the cut does not move.

**Does such a plan take other nodes down?** No. The cache is not in the plan's bytes, so every plan that is read from a disk or a
peer starts without one. Only the node that parsed the file had the wrong one.

**Why no test saw it.** The property test compared a table with its rows, but only after a trip through `to_bytes` and
`from_bytes`, which is exactly the step that mends it. It now also asks the table as it was made, and fails without the fix.

**Test.** `a_table_answers_as_the_rows_that_it_was_made_from` in crates/core/tests/plan.rs.

**Cost.** None. The stored bytes and the id of such a plan are the same.

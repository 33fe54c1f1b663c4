# replaced-program-blocks-other-kinds

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** After one kind's program was replaced, five tasks of another kind did not run in 50 s.

**Cause.** Only the driver knew that the kind could not run, so the core picked the same task again and again, and
rested after each try.

**Fix.** Once a job has been turned away for its program, the node starts again within its process with the kind absent,
as it does when a program arrives. Peers then learn of it too.

**Options that lost, and where else I looked.** An event that marks a kind absent in a running core would be a second
path for the same fact. Starting again at each change of the file, without a refused job, would disturb nodes for
nothing.

**Test.** `a_program_that_is_swapped_in_mid_run_gives_no_result_and_blocks_no_other_kind` in
`crates/corvid/tests/planner/charters.rs`. Its first draft waited for `status`, which a cut-off node refuses after a
start until it has synced.

**Cost.** The node's other runs start over once, and it answers only with `--stale` until it has synced again.

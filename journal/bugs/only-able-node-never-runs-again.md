# The only node that could run a task never made a third run

**Found by** a tester that is a model, on real nodes. It came with the fix of [one-node-outvotes-its-own-run](one-node-outvotes-its-own-run.md).

**How it showed.** Only one node had the program, or a disk that held the input. Its two runs differed, and the task stayed `saved, flagged` for good.

**Cause.** `SOLE_HOST` was set by the task's needs alone.

**Fix.** A host does not count if it lacks the program by its last word, or if its `storage` is below the size of the inputs. The question is also asked at each review of dead ends.

**Test.** `a_node_settles_its_own_runs_if_no_other_has_the_program` in crates/core/tests/nodes/unsure.rs. The script's `--large` covers the disk.

**Cost.** A node may settle its runs while another has yet to get the program. A host whose disk is large enough, but too full, is still waited for.

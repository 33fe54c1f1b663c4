# known-mismatch-not-flagged

**Found by** a tester that is a model, on real nodes at d5aee4c0.

**How it showed.** A cut-off rover made a mesh that differed from the accepted one, and a note from it. Only the note came home before the rover was lost. It was refused, and nothing was flagged.

**Cause.** A run on other inputs is expected to differ, so it was refused with no flag. Nobody held the hashes in its lineage against the inputs' accepted results.

**Fix.** A node that meets such a run posts the fingerprint that it read of each input, and whoever has that input's accepted result flags a difference.
The same is done when the reader's task is still open, and for the reads of a run that was deleted.
Nothing is posted if the input, or a task that it builds on, is flagged already or may have done without an input, since its runs are then expected to differ.

**What is left.** A difference in or after a gather is not flagged from a lineage alone if a seal leaves one of its inputs out, or that input's task was skipped. The lineage cannot tell it from a run that did without the input, or had it late.
`known_issue_so_is_that_of_a_gather_with_an_input_that_a_seal_leaves_out` is expected to fail. Nor is one among the many reads of a wide run that was deleted.

**Test.** `a_differing_run_is_flagged_when_only_a_result_that_read_it_arrives` in crates/core/tests/nodes/mismatches.rs.

**Cost.** A new kind of post. If the end of a chain arrives first, a step in the middle can be flagged for a difference that began earlier.

## Sealed inputs, and a file that one run leaves out

**Any seal over an input excused the gather,** though it listed that input, as most do. Now only one that leaves it out does. `so_is_that_of_a_gather_whose_inputs_a_seal_lists` failed before.
If two cut-off nodes seal one prefix, only the longer list is kept, so a run under the shorter one now gets the full result flagged by lineage. That mostly happens anyway when their bytes meet.
Excusing only inputs that are known to be late would be narrower still. It was not built, since that news can arrive after the acceptance, and a flag cannot be taken back.

**A run for a retried output left no trace of a sibling that it omitted.** If the run was sure, gave some other output, and the sibling has a result, it now leaves a fingerprint that matches nothing.
`an_output_is_flagged_if_the_run_for_its_retried_sibling_leaves_it_out` in crates/corvid/tests/planner/bad_nodes.rs failed before.

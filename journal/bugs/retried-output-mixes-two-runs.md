# retried-output-mixes-two-runs

**Found by** a tester that is a model, on real nodes at d5aee4c0.

**How it showed.** One output of a task was cancelled, and retried after its sibling was accepted. The same rover ran the program again and got other bytes for both.
Outputs of two runs were accepted with no flag, and `lineage` gave them one run id.

**Cause.** A sibling was stored again for comparison only if this start had not made it before, and if it was small. Run ids were counted for each output.

**Fix.** Every output that a run does not store leaves its fingerprint in the ledger. Whoever has the accepted result compares the two, and flags a difference.
Run ids are counted for the whole process. The list of outputs that a start has made is gone.

**What stays.** A small sibling whose task is still open is stored as before, since that can keep a wrong result from being accepted at all. A fingerprint flags only after acceptance.
A file that one run makes and another leaves out [is flagged too](known-mismatch-not-flagged.md#sealed-inputs-and-a-file-that-one-run-leaves-out).

**Test.** `a_run_for_a_retried_output_flags_a_sibling_of_any_size_that_it_does_not_match` in crates/sim/tests/sim/outputs.rs.

**Cost.** One post in the ledger for each output that is not stored, cancelled ones included. It is a new kind of post, on disk and on the wire.

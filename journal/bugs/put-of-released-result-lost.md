# put-of-released-result-lost

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [put-after-unheard-release](put-after-unheard-release.md).

**How it showed.** A result was released in a cut. A rover with a copy took a put of the same bytes under that name, said `saved`, and deleted them at the next contact.

**Cause.** A put of a result's own bytes was confirmed and left no trace.

**Fix.** It is refused, as it already was on a node without the copy: the name belongs to a task.

**Test.** `the_bytes_of_a_result_cannot_be_put_under_its_name` in crates/core/tests/nodes/puts.rs.

**Cost.** Such a put exits 1, where it exited 0.

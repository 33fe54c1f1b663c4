# Java with its own error file met the bound on its heap unseen

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/own-error-file-hides-heap-cap/README) tells how it showed.

**Cause.** The only sign of [a full heap](heap-cap-cuts-accepted-output.md) was the report of the crash, and a program's own `-XX:ErrorFile` replaced the node's.

**Fix.** `-XX:OnOutOfMemoryError` makes the sign too. A program's own value for that option is added to the node's, and does not replace it.

**Test.** `tries::java_and_node_tell_of_a_full_heap_though_they_have_an_error_file`, which failed before. Its program sets both options.

**Cost.** One shell, in a try that is thrown away. If that cannot start, only the report is left.

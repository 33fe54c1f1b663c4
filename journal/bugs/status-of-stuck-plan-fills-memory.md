# `status` of nine million stuck tasks killed the node

**Found by** a tester that is a model, with [a script](../../tests/bugs/status-of-stuck-plan-fills-memory/README).

**Cause.** The search for stuck tasks kept the name of every stopped task that had a reader, and 24 bytes more for each task. The trace of a withdrawal kept 75 bytes for each reader.

**Fix.** An obstacle is a task's number, and only the one that is shown is spelled. A task takes one byte, or five in a plan that has stuck ones. A reader of a withdrawn task takes four.

A reader that is stuck already is now passed over at once, since 250 cancelled inputs that 780,000 tasks shared took 78 s. That has no test.

**Test.** `the_search_for_stuck_tasks` and `the_trace_of_a_withdrawal` in crates/core/tests/growth/bytes.rs.

**Cost.** A withdrawn input that all tasks share now takes four bytes for each, where it took one entry.

**Left.** Both still take time for each task, away from the node's thread.

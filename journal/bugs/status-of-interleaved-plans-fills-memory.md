# The status of two plans that read from each other takes a gigabyte

A tester, a model, found it. [The script](../../tests/bugs/status-of-interleaved-plans-fills-memory/README) shows it.

A plan makes meshes, a second makes 200 tiles of them, and the first plan's maps read all the tiles. No task is in a cycle.
With 200,000 tasks, `status`, `why` and `tasks --stuck` each took 12 to 20 seconds in a release build, and the node grew from 48 MB to 1 GB. Before, they took 0.05 seconds.
The script uses a tenth of that size. In the control the second plan does not read from the first.

**Cause.** `endless_waits` in crates/core/src/node/inspect/stuck/cycles.rs spells out and stores every input of every unrun task of such plans, for each question.

**First fix.** The search for cycles gave up after 100,000 inputs, and called nothing stuck. So `wait` never ended on a true cycle among larger plans.

**Fix.** The search goes from each unrun task to the ranges of its readers, and keeps one count for each task. No task's inputs are spelt out, so it needs no limit.

**Cost.** It matched the name of each unrun task of such plans two or three times, which [killed a node](status-of-plans-that-read-each-other-kills-node.md).

**Test.** [The script](../../tests/bugs/status-of-interleaved-plans-fills-memory/README), which failed before and passes now.
`a_question_about_large_plans_that_read_each_other_takes_little_memory` in crates/core/tests/nodes/dead_ends/obstacles.rs takes 199 MB and fails without the fix.
`a_cycle_among_large_plans_is_found` failed with the first fix.

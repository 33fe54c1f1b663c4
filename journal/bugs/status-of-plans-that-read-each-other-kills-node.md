# The status of plans that read each other killed a node

**Found by** a tester that is a model. It was caused by [the search for cycles losing its limit](status-of-interleaved-plans-fills-memory.md), and was in no release.

**How it showed.** A plan of 10,000,000 tasks and one of 5,000 read from each other, with no cycle. One `status` of the small one took 92 CPU s and 1,185 MB, and aborted a node of 1 GB.

**Cause.** Once plans formed a cycle, all their unrun tasks were searched, with over 100 bytes for each in hash tables.

**Fix.** The search goes from plans to blocks, and only then to tasks, in `inspect/stuck/loops.rs`. It looks only at blocks that lie on or between cycles of blocks. Tasks further on are found stuck as any readers are.
Where templates cannot tell which block makes an input, as with a table, up to 100,000 names are looked up. Past that, every block that may make it counts.
The search among tasks keeps 9 bytes for each, and gathers the readers of 8,192 makers at a time.

**Tests.** `plans_whose_blocks_form_no_cycle_take_little_memory` and `a_search_among_many_tasks_takes_a_few_bytes_for_each` each took 40 MB before, and failed.
So did [the script](../../tests/bugs/status-of-plans-that-read-each-other-kills-node/README), which now takes 2 CPU s and 74 MB. Only the script bounds the time.

**What is left.** If blocks of several plans do form a cycle, each question still matches the name of each of their unrun tasks two or three times. With millions of those, that holds up the node.
Keeping the answer between questions would mend that. It was not tried.

# late-name-freezes-fleet

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** One late name revived 10,000 skipped tasks, and every node then froze again and again, for 20 to 48 s.

**Cause.** Two. Each task's review [unpacked the seal's list](lineage-freezes-node.md). And every change of a task that had ever been skipped, which
each result and vote is, began the whole pass over all late names and their readers again.

**Fix.** Revival now keeps a queue. A change of a task that is no longer skipped reviews that task alone, and follows its output only the first time.
A task is reviewed once in a wave, however many of its inputs are late.

**A wrong first try.** All changes were to go through the queue. But a revived task ignores a later first skip, so when its *other* input's maker is
skipped, nothing about the revived task changes, and only a full pass finds it. So a new skip, like a new seal, still calls for one.

**Test.** `tasks_that_a_late_name_revives_cost_about_what_others_do` in crates/core/tests/nodes/seals/cost.rs. Without the fix it did not end in the 40 s that it was given.

**Cost.** The outputs of revived tasks stay in memory, as those of the accepted ones among them did.

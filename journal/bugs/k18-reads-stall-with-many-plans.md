# K18: reads stall with thousands of plans

**Found by** the [history check](../decisions/history-check.md), where a poll of 3,196 plans took 54 s. The cause had been read from the code, and not measured.

**How it showed.** On four real nodes, 3,000 plans of four tasks were submitted one after another, while a client listed the tasks of every plan, 16 at a time. With one withdrawn task, no single read took 0.2 s, at a728b13 either. So "any flag" is not enough. With 1,111 withdrawn tasks the poll took 62 s and a `get` 2.6 s. Puts took 0.1 s: the node never froze, and readers waited.

**Cause.** Each new plan has all causes traced again, and every read waits for that. The trace showed each name that it reached to every plan, so it cost causes times plans.

**Fix.** The trace finds a name's readers by the prefixes of the plans' inputs, with the index that the node's directory of plans already had. That index is now `plan/prefixes`.

| with 3,000 plans, one run each on a busy machine | before | after |
| --- | --: | --: |
| the longest poll while plans come | 61.6 s | 7.1 s |
| a poll once they have stopped coming | 5.2 s | 4.5 s |
| the longest `get` | 2.6 s | 0.9 s |
| submitting and finishing all | 429 s | 134 s |

**The gather of 200,000 raw items** needed no fix. It had been stopped after 44 s in the simulator, on a curve that led to 70 s. On four real nodes, with a program that counts its input files, it was accepted after 25 s and gave 200000. Meanwhile `put --wait` took at most 0.8 s on any node.

**What is left.** A new plan still has all causes traced again, which takes time in proportion to the tasks that they reach.

**Test.** `tracing_withdrawals_costs_little_more_for_plans_that_do_not_read_them` in crates/core/tests/nodes/names/verdicts.rs compares the processor time for two sizes.

**Cost.** Each trace builds the index once.

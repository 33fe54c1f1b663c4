# A revision after a release froze its node

**Found by** a tester that is a model, with [a script](../../tests/bugs/revision-after-release-freezes-node/README).

**How it showed.** 200,000 tasks shared 250 released tables. A dry run of a revision held the node's thread for 74 s. With 200,000 deleted inputs it had been known to take 8 s, and a revision of 2,000,000 tasks took 1.4 GB before its refusal.

**Cause.** The search for deleted results spelled out every input of every task in one step, and asked the disk about each. The draft kept all former names twice, and counted only at its end.

**Fix.** The search, and that for the plans which made deleted inputs, keep their lists between turns of about 2,000 questions. They look at a block's shared inputs once, and remember answers. The draft asks the first plan for former names, and stops as it passes the limit.

**Test.** `the_turns_of_a_revision_follow_its_tasks_and_not_their_shared_inputs`, in crates/core/tests/nodes/revisions/turns.rs, and the script.

**Cost.** What the node learns between turns may be seen by only part of the search. The draft was always made after its snapshot, so that is no new risk. A revision drops at most 2,000,000 tasks.

# K19: a task is closed, but never final

What was left in large fleets [has since been closed](../decisions/two-nodes-know-the-run.md).

**Found by** reading, as a suspicion in [acceptance by terms](../decisions/acceptance-by-terms.md).

**How it showed.** 600 random schedules of short contacts and restarts never met it. A script did. The home accepts a result and is cut off before it has told anyone. It then meets a node that has proposed a term in its absence, hears the proposal and answers. The contact ends one message later, and the home's disk is lost. The term opens with "accepted" in its base, so it accepts no run of the task, and no node knows which run that was. Of twelve lengths of that contact, one showed it.

**Cause.** Shards that changed on both sides are exchanged first, and pushes begin at once. So a proposal and its answer crossed while the tasks, which had changed on one side only, still waited their turn.

**Fix.** In `sync/withheld`: a peer is sent terms and answers only after all the token state that it is owed. So whoever has word of an acceptance has the accepted run too, at every hop. What is sent is the version of the listing or of a push, since the ledger's own can be ahead of tasks whose push is paced.

**The options that lost.** Naming the runs in a base makes it grow with the mission. Accepting the only run that is known to have votes could accept a second result.

**What is left.** In a fleet of over 128 nodes, a node can carry a panel's terms without following its plans. If only such a node hears from the one that accepted before that is lost, the task still hangs. A script shows that with a rover that meets the home for the first time, and is cut off before it has asked for the plan's tasks. A lander is safe there, since it takes a rover's plans as they meet.

No fix was built for that. Sending the tasks with every testimony would make each carrier follow all plans of the panel. Sending only those that the peer is about to ask for leaves out an accepting node that is neither home nor first witness, and changes what a session takes its peer to know. A base that already has such a task is not mended, and the task must be redone.

Naming the run for each acceptance that has yet to reach a follower of the plan was weighed, and not built. No node stores what a follower has.
Kept in memory, it is lost at a restart, which is when terms change. A start would then have to name every run of every plan, or leave the same gap.

**Test.** `a_task_is_accepted_though_its_home_is_lost_as_it_testifies` in crates/core/tests/findings.rs. The test after it, of a large fleet, is expected to fail.

**Cost.** Terms cross up to one round trip later, and behind a backlog of token state. Where both nodes have changed them, both send them. The messages are the same.

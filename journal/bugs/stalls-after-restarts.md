# Three stalls that new seeds showed, and one false alarm

All four came from wide swarm seeds. In two, a restart had lost the time that a rule rested on.

## A crash loop used up a sound task's second round

Seed 2000100415. A node that has just gone down puts off a task's second round, for a day at most. It took the age of the round from the clocks of the starts that had lost the first,
and took a reading of 0 for a clock so old that it was forgotten. But clocks are written with the chores, and a start that lasts a minute does them only once, at time 0.
After hours of such starts every clock on the disk read 0, and the task ran at boot, a second before a peer would have told the true age.

A forgotten clock is now one that is unknown. The tasks that are put off are looked at in each step, so that a peer's clocks can still end the wait after a day.

**The first diagnosis was wrong.** It blamed an earlier `retry`, which in that seed was for another task. Printing the ages showed the cause. The fault that it described was real too:
any retry turned the wait off for good. A retry now spares only the runs up to the next loss that counts.

| Option that lost | Why |
| --- | --- |
| Start timing an unknown clock, as for a lease | That start then passes for the node's latest, and a dead node for one just heard |
| Bound the wait by the deadline | A task that is a day late would have no protection |
| Let every round's first run go at once, and drop the test for a retry | Simpler, but a storm then costs every task an attempt |

## Nobody claimed from a holder that was never heard of

Seed 2001000125. Such a node's silence counted from the observer's start, so in a group that often restarts it never reached the 32 hours that the baselines with plain leases ask for.
The default policy did claim, by taking the holder for one that is present and stalled. The policy now counts from the observer's earliest start
that its clocks know, which is up to two sols back. Deleting and sealing keep the old count: a node that was just added is also unheard of, and there a wrong guess would cost more than a repeated run.

## A cut-off group kept a task's last attempts for absent hosts

Seed 2001001024. Both nodes of a group had lost a run, and waited for a third to have its turn. [That wait](retry-waits-for-node-that-never-runs-it.md) is right after a program's failure, since the group's nodes may all
be broken. A lost run says no such thing, so after only those a host is waited for no longer than the fleet's `silence`.

The seed still fails. Its task drew a runtime of over three hours, its nodes crash every few hours, and it now loses both rounds and says so.
That is [the known issue](lost-task-reads-failed-and-then-finishes.md) which no rule can end, and the swarm got no excuse for it.

## The false alarm

Seed 2000200112. A task was cancelled, its result released and deleted, and the witnesses then accepted it. A retry came 90 minutes later, on a node that knew of the acceptance, and did nothing.
The swarm took that retry to have ended the cancel, and asked for a `final` event. That event says that a result is readable, so it would have been untrue. The home showed the task as accepted.

Holding a cancelled task's result until its verdict would have passed the seed. It lost, because cancel and release are the only way to free the results of a plan whose witnesses are gone.

## Narrower excuses

| Before | Now |
| --- | --- |
| A cancelled task owed nothing | Once the group knows it as accepted, it must be final at its home. If a release took it while the cancel stood, the home must know the verdict |
| No progress was asked of a group whose disks might be tight | It is asked whenever two members have room beyond their reserve. Released data counts as free, so a jam on it fails |
| A keeper was full at 75% | At 95% |
| A repeat that was ever cancelled need not be made, nor any after it | Only one whose cancel stands |
| A large release had ten minutes to be judged and deleted | It has 30 seconds to be judged |

With no excuse for room at all, 7 of 74 tight seeds failed. In five, every disk was over 80% full. The other two showed an unflagged clash, which roomy seeds show too.

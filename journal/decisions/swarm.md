# The simulator and the swarm

Every figure here is simulated, or is the cost of simulating. The host was a shared 32-core AMD
EPYC with a load of 50 to 230, so times are processor seconds and would be lower on a quiet one.

## The problem

The voting, copy and lease rules had each been checked alone, on prototypes. Nothing had run them
together with the scheduler, tight disks and faults. Real processes take minutes for one schedule
of faults, and cannot replay it.

## What the swarm found

| seed | what happened | outcome |
| --- | --- | --- |
| 220, 1917, 2734 | A task that took longer than its lease was claimed from under each holder in turn, for 55 to 77 epochs, and never finished. | Fixed: each epoch allows a task twice as long as the last. |
| 338, 954, 1045, 1345 | A lease was cut at the deadline, which a node knows only by its wall clock. It came out 6 to 425 s too short for its lot. | Fixed: a lease always covers its lot. |
| 13679 | A full submitting node evicted a result before it was accepted, and never asked for it again. | Fixed: it reports such a pack as still wanted. |
| 12662 | After a lander was destroyed, a pack had one copy, on an archive whose only neighbour was a full rover. That rover's own packs could not drain either, since the next rover had too little more room to be handed them. The second lander was two rovers further on. | Nothing was lost, but the repair did not happen in 96 hours. The next two rows' fixes address this kind.  So does that of 4056465. |
| 1005792, 1080681, 1094285 | The only rover between two landers filled with cache, which it could not delete because a keeper was silent. No second copy could cross it. The last two were put down to this from their traces. | Fixed: a rover passes such cache on for repair. |
| 1060904, 1063610 | A jammed rover pushed a pack towards the lander that had it already, so a chain between a lander and an archive locked up. | Fixed: it heads for any other way out. |
| 300618 | A full submitting node announced a result as readable, and evicted it in the same commit. | Fixed: a pack is never evicted in the step that announces it. At first it stayed for five seconds, which [refused puts](full-nodes.md#raw-data-that-would-have-fitted). |
| 4056465 | Full rovers between two landers each needed the other's room to pass a copy token on. | Fixed: a saved pack crosses them as cache, which needs no room to be kept. |
| 4074372 | The only rover next to a lander was full of inputs that others kept too. It offered room for a repair, and then refused it every ten minutes. | Fixed: raw data that has lost a copy may evict those. |
| 4065360 | Under `claims=everyone`, a node that was cut off from home never claimed its own result after it rotted. | Fixed. |
| 4011457, 5095787 | Under `flood`, fetches of copies that were at once evicted kept a hub's room taken, so a repair did not cross it in half a day. Only the first was traced. | Fixed: [arriving cache](full-nodes.md#raw-data-that-would-have-fitted) takes at most half of the free room. |
| 6018087 | The holder of a `verify` task's second run was destroyed. Only the first runner and an archive with no slots had the input, so nobody claimed. | Fixed: a node claims from a lost holder even what it has run, and hands it on. It must have met a node to hand it to: in a simulated script, a home with none kept the task from a rover two hops away, and it was final at 50.2 h instead of 9.2 h. |
| 43015614 | A bid that nobody could answer hid where the lead input was. | Fixed: [a cell keeps both](wide-tasks-and-placing.md). |
| 51001530, 51010749 | A token was to go to the node that had announced its input, and that node was retired. | Fixed: the input is fetched once the site is overdue or silent. |
| 43001067, 42010649, 51064259 | A panel never settled, for [three reasons](acceptance-by-terms.md#what-was-broken). | Fixed. |
| 43004409, 42010919 | A step of a wall clock made a plan look too old to take over. | [Fixed](taking-over.md#what-needed-a-second-thought). |
| 41004445 | A skipped task had a result from before its input was lost. That was a fault of the check, below. But had the result been accepted, the work built on it would have stayed skipped. | Fixed: it is revived, as for a late name. |
| 700641 | Under `flood` it takes three minutes. I blamed the pause before a declined pack is offered again, which each round of chores reset. | The pause now lasts, and the seed is no quicker (199 s against 162 s, with other changes between). Full rovers store and evict a pack a second, as that baseline does. |
| 51203682 | A sound task failed for good, on nodes that crashed under it eight times. Its one retrial had been spent on a single loss, a day before. | Fixed: losses are given back until they make a whole round of attempts. A task that is struck for two rounds still fails, since it looks like one that kills its node. |
| 51314049 | The holder of a `verify` task lost its own unsaved run in a rollback, and the task was never run again or handed on. | Fixed. Its only other allowed node was destroyed, so it waited on the agenda for a second opinion, and a task on the agenda was never claimed. One whose own run is unsaved now can be. |
| 51000186 | A release deleted an accepted result. Later a node that had heard of neither ran the task again, and a new plan built on that duplicate. Nobody can tell any more whether it has the accepted bytes, so the work on it is never accepted. | Left: the manual says that a plan which the keepers have not heard of holds nothing back. The check lets it pass only if every copy was deleted before that plan was submitted. A release already spares the input of a known task, but here neither the duplicate nor its reader existed yet. Keeping the hash of every released result would cure it, at a ledger entry for each. Accepting without it could build on refused bytes. |
| 61022300 | A lander crashed in the very step in which it took a plan over. The takeover was on disk, and its announcements were lost. The next start announced the results again, but for two. | Left failing. The trace shows both stored there and accepted. We take it that their packs were stowed, since a start does not announce those again. |
| 61019093 | A result has every vote, but is never found to rest on accepted inputs. Those were released while its plan was new. | Left failing, and not traced. It looks like 51000186, but its plan was submitted first, so no limit of the manual is known to cover it. |
| 62013248, 62000345 | They end in the same states as 61022300 and 61019093. | Left failing, and not traced. |
| 61031587, 62004319 | A saved result never gets a vote, after two wipes in the first and three destroyed rovers in the second. | Left failing, and not traced. |
| 61039809, 62008369 | A node said that a result was readable without its bytes, seconds after its disk was rolled back. Both disks had rotted earlier. | Left failing. The rollback may have brought back rotten bytes that the audit had seen repaired, which the node cannot know before it reads them. That is not confirmed. |
| 614 | Under `flood`, a result that was lost before it was saved was never redone. | Left: that baseline never claims. It is checked for safety only. |

The first two rows' seeds name cases of the generator before disputes were added. A seed gives the
same run only at the same commit.

No case lost data, accepted two results, broke promise 5 or made a claim early.

| seeds | commit | failed |
| --- | --- | --- |
| 1 to 3,000 | the first core | 22: the first two rows, and 15 put down to the checks below, of which 7 were traced |
| 1 to 12,000 | 5942b8c | 0 |
| 12,001 to 14,000 | 58499d6 | 2: seeds 12662 and 13679 |
| 20,001 to 20,800 | after the fix for 13679 | 0 |
| 200,001 to 209,000 | c0880c0 | 0 |
| 300,001 to 306,000 | b78ab51 | 1: seed 300618 |
| 400,001 to 411,000 | 1a694e3 | 0 |
| 1,000,001 to 1,100,000 | 0.1.0 | 6: the five seeds above, and one fault of a check |
| 2,000,001 to 2,010,000 | fb5956c | 0 |
| 4,000,001 to 4,100,000 | b7b4b17 | 4: the seeds above, which 0.2.0 fails too |
| 5,000,001 to 5,100,000 | 116ca2b | 1, under `flood` |
| 6,004,000 to 6,019,999 | just before 6ddf5b5 | 1: seed 6018087 |
| 8,000,000 to 8,011,999 | 86ee30f | 0 |
| 9,000,000 to 9,011,999 | a8215fa | 0 |
| 9,100,000 to 9,113,999 | 3eb7881 | 0 |
| 51,002,000 on, four batches of about 9,600, each after more fixes | cac7608 to d1d7f0a | 2: seeds 51010749 and 51064259 |
| 51,100,000 to 51,111,999 | d1d7f0a | 0 |
| 51,200,000 to 51,220,399 | 74c13a1 | 1: seed 51203682 |
| 51,300,000 to 51,320,399 | just before 7e15e3d, with its change | 1: seed 51314049 |
| 108,837 seeds from 61,000,000 and from 62,000,000 | c7897c5 | 8, all in the table of faults above |

The first 100,000 took 83 minutes on a share of 32 cores. The 41,000 before them had shown one jam of full
rovers, which looked like a freak. At five in 100,000 it was the commonest fault left.

## Where the checks were wrong

- Progress was demanded of plans whose only copy a wipe or rollback had taken. It is now demanded
  of plans that some member of the group has.
- A node announced a result and evicted it in the same step, which read as announcing bytes that it
  lacked.
- Rot struck between a fetch's last byte and its commit, and the audit was never told of that copy.
- Repair was checked in the very instant at which the next storm wiped a disk (seed 1082498). It is now
  checked a millisecond before.
- Acceptance was demanded of flagged tasks, whose votes may stay split by design.

Two more were mended with an excuse, each as narrow as could be, and each has a test just outside it.

| The check demanded | Seeds | It now lets pass | Just outside, and caught |
| --- | --- | --- | --- |
| That a readable result lie in a whole pack | 43003339, 42013768, 42014719 | One salvaged from rot, if the simulated disk shows its bytes in an open pack at that instant | Other bytes, another node, an earlier moment |
| A run of every task whose inputs are at hand | 41004445 | A skipped task that rests on raw data which a seal leaves out and the group lacks, with no accepted result in between | The planted bug `StaySkipped` |

## Would it have noticed?

Its first 100 seeds passed on a core that had never run, which said little. So five bugs were
planted, and the swarm was run on each until it failed.

| planted bug | first seed to catch it | under |
| --- | --- | --- |
| Skip the batches of tasks in a sync | 1 | `agreement` |
| Claim at half the lease | 3 | `lease` |
| Send before the sync | 4 | `saved` |
| Evict on a count that includes one's own copy | 13 | `raw` |
| Vote for every saved run | none in 200; then 11 | `accepted` |

The last row showed a blind spot. The default policy seldom runs a task twice, and wrong results
were rare, so witnesses almost never had two hashes to choose from. Three cases in ten are now
disputes: most nodes give wrong bytes, restart often, and run under a policy that repeats work.

That did not last. As the core changed, the search for a seed that shows a second vote took two to over twelve minutes, by chance. The test now has one case that is written by hand, and takes
30 ms: a faulty rover is restored between two runs, and both results reach one witness. So nothing shows that the random cases would find such a bug. The model check of terms covers the rule itself.

## Speed

| scenario | processor time | memory | aim |
| --- | --- | --- | --- |
| 63 nodes, 400,020 tasks, 2.5 sols | 165 s | 1.1 GB | 60 s: missed |
| 1,000 nodes, 3.17 million tasks, the first 3 of 37 hours | 217 s | 3.5 GB | all of it in 600 s: missed |
| 8 nodes, 500,100 tasks, 30 sols | 81 s | 0.65 GB | |

The guess was that the event loop would be the cost, so it moves payload a second at a time, passes
messages without decoding them, and keeps most timers off its heap. In the first row's profile the
simulator's own code is 3% and the audit's 1%. The rest is the nodes' work, with no function above
4%. On a 0.6-sol cut of it, encoding messages to learn their size takes 14% and comparing tokens
for promise 5 takes 4%.

Link-time optimisation with mimalloc took that cut from 42.3 to 35.3 s, with 15% more memory, and
was not adopted. These figures are for one thread; [the next step](simulator-speed.md) was to use
them all.

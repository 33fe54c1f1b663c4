# Collapsing old state

Abridging has been [replaced by filing](filing.md).

## The problem

Every node kept every run of every batch and series for good. We knew that from the code, and guessed that
accepted tasks were the bulk of it. They were not. In 30 simulated sols of 10 rovers, a rover's ledger had
5,079 runs of tasks and 41,452 of packs. The second wrong guess was that the ledger mattered most: it was
262 kB of a store of 3,944 kB, and the rest was manifests of cached packs, which were already capped.

## Options

Only the last two were built. The others were rejected on paper.

| Option | Why not, or why |
| --- | --- |
| Collapse a finished plan to its header | Plans do not finish. A destroyed rover's frames never exist, so every later plan keeps open tasks: 19,040 of 200,400 in that run. |
| One replicated fact that swallows the accepted runs everywhere | Something else must then say which copy is the accepted one. A mark on the pack can arrive after the collapse, so a reader would see an acceptance taken back, and salvage moves results to unmarked packs. |
| Rovers forget settled shards | A forgetful rover takes up a returning rover's stale tokens as new, so it needs tombstones. And rovers carry retractions between landers, so forgetting copy tokens would stop repair. |
| Number copy tokens so that settled cells are equal | **Chosen for packs.** Nothing is forgotten and no fact is new. The run-length map does the collapsing, on landers too. |
| Rovers abridge accepted cells to "closed" | **Chosen for tasks.** The closed cell is its own tombstone, and every reader already handled it, because a witness that is catching up has such cells. |

## Packs

Settled packs differed in their token numbers, which count hops, and in that raw and result packs
alternated. The last keepers now take multiples of 128 and tie with each other, and the two kinds of pack are
numbered apart.

A token is no longer always above all that its taker knows. The rule for deleting never needed that: a node
deletes only under two higher tokens of others, whatever the numbers are. The copy-token model now takes its
tokens this way, and passes.

The first version failed its test with packs at 128 and at 256. A lander that got a pack after one archive had
it took 129, and both archives had to answer. A lesser node now stays below a round token when that still
makes it a keeper, and ignores a request for a token once the duty has drained past its role.

## Tasks

An abridged cell absorbs the accepted runs, so a peer that compares with it has nothing to send. A merge strips
the mark from a peer's cells, or it would spread to the witnesses. This departs from a purely replicated
collapse: two level nodes can hold different cells. So the check of promise 5 does not count a peer's mark as
a fact, and the hostile-schedule test, which compared snapshots for equality and failed on 7 of 64 seeds, now
requires that no node lacks a fact of any other.

At first this did little: 2,085 runs of tasks at sol 30. Rovers cached results that they had only relayed, and
each kept its cell whole. Deleting those after two sols gave 1,194.

### A sweep as a contact begins

Abridging left a hole in promise 5. A sweep could fall between the start of a contact and its first exchange. The rover had
known which run was accepted when the contact began, and so owed that to the peer, but no longer had it. It was found in the search
for the cause of [a late window](real-process-audit.md).

Putting the sweep off until the exchange is over cannot work: a node knows nothing of a contact until the handshake ends. So
a rover keeps the cells that it abridged for a minute, outside the ledger, and sends them to each peer that comes level in that
time (`9960978`). They travel as ordinary facts, so the wire format is unchanged. A simulated test begins the contact at 13 moments, from
5 to 185 ms before the sweep.

## Result

The median rover, simulated. The columns come from builds that also differ in policy and random streams.

| | Before | After |
| --- | ---: | ---: |
| 10 rovers, sol 30: runs of tasks | 5,079 | 1,194 |
| 10 rovers, sol 30: runs of packs | 41,452 | 1,713 |
| 10 rovers, sol 30: ledger, kB | 262 | 53 |
| 60 rovers at a tenth of the tasks, sol 18: runs | 186,710 | 6,568 |
| 60 rovers at a tenth of the tasks, sol 18: ledger, kB | 954 | 117 |

Rejoins were flat before, at 5 kB on average, because a contact lists only what changed. 1,500 swarm seeds
passed, though not all of those cases reach abridging. So did 10,000 hostile schedules, some of which do.
`crates/sim/tests/sim/collapse.rs` tests it directly.

## Plans of one row a task

A row was a block with templates, at 1.6 kB in this test. Folding rows back into templates would have blurred
urgency, which spreads by block. Instead the submitter checks the rows as before, and then spells them out
into one text with two sorted indexes, keeping each task's urgency. Three plans of 200,000 rows took a rover to
967 MB before, and take it to 86 MB.

Submitting is no faster, since reading and checking are unchanged. At a host load of over 100 it took 3.2 to
10.1 s before and 3.9 to 5.6 s after, which says nothing about the goal of 1.2 s.

## Why packs merged badly at full size

At full size a rover's runs of packs rose by 8,000 a sol in sols 3 to 5, and we took that for a fault in the
numbering. A count of cells by kind showed two causes. Most of it was a backlog: one archive's passes carried
80 GB in sol 3, and packs that wait on landers have unequal tokens. It came and went, from 28,213 runs at sol 5
to 18,536 at sol 7. The rest is lasting, at about 1,200 runs a sol: a pack that is delivered to a rover records
that rover's arrival, and so splits its neighbours' run. A release makes those equal too.

## Folding

That left a record for each shard, 370 a sol. Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| Rovers forget series that are at rest | A pushed change would bring back part of a shard, which promise 5 then covers and no cursor would complete. |
| A replicated summary for each plan and start | It would also shorten the listing after a restart. But landers keep the detail of tasks, so they would need to know which batches each rover holds, or send them all. |
| Each node folds settled shards into one run-length map, and unfolds one on news | **Chosen.** It changes no message and no rule, so a property test can hold it against a ledger that never folds. |

The simulator's check of promise 5 then spent about a tenth of its time slicing folds into shards by sol 5. Outside
thorough runs it now skips shards that both ends have folded alike.

## The ledger was not the main growth

With folding, a rover's heap still gained about 400 kB a sol. Weighing the parts gave 150 kB for each indexed plan,
which packs to 713 bytes. By their sizes we put another 100 kB on the names that a seal must list, and 40 kB on the
input counts of batches that never close. The names are now compressed a thousand at a time, and old plans doze.

A dozing plan must still answer for its names, and every arriving item is offered to every plan. So it keeps a few
*marks*: parts between slashes, such as `sol-3`, of which each of its names has one. Only a name with a mark wakes it.

The median rover at full size, simulated:

| | Sol 5 | Sol 9 | Sol 12 |
| --- | ---: | ---: | ---: |
| Ledger records, before | 2,061 | | 4,667 |
| Ledger records, folded | 1,052 | 1,190 | 973 |
| Store in kB, before | 4,180 | | 4,944 |
| Store in kB, folded | 4,167 | 4,526 | 4,754 |
| Store in kB, with names compressed | 4,034 | 4,240 | 4,242 |
| Heap in kB, folded | 11,797 | 12,919 | 13,953 |
| Heap in kB, with plans dozing | 11,092 | 11,227 | 11,549 |

The rows but "before" release data after ten sols. The simulator missed that the daemon's sampler of history woke
every plan every ten seconds, which was found by reading.

## What misses

- A plan of one row a task takes its marks from its names. If those share no part with it alone, such as
  `sol-3`, later names wake it again, so it tries to doze only every 12 hours. For 200,000 rows the first doze
  took 100 ms and left 241 kB, and waking took 29 ms.
- The simulator takes longer for each sol as a mission ages: in one run, 1.4 minutes up to sol 13, and 2.3 from there to sol 21. A profile there
  shows the comparing of shards, and old plans being indexed again, so some names still woke them. [Both were cut](simulator-speed.md#what-grew-with-the-missions-age) later.
- A lander's memory has [its own entry](stowing.md).

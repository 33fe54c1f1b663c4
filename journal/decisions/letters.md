# Links without a round trip carry letters

Stray pieces are now [kept](half-arrived-packs.md), and a start [no longer sends its whole ledger](../bugs/restarts-and-letters.md).

**The problem.** A session needs eleven one-way delays before a pack is saved. On the CCSDS Mars traces only 47 of 151 passes were that long, and with one-way passes
or at 24 light-minutes nothing arrived. With the delay set to a second the same scheduler met both bounds, so only the transport had to change.

| On those traces, simulated, one seed | Bound | Sessions | Letters |
| --- | --- | --- | --- |
| Median from plan to accepted result | 13.6 h | 26.2 h | 13.6 h |
| At 24 light-minutes | 13.6 h | never | 13.6 h |
| With one-way passes | 18.0 h | never | 18.0 h |
| Volume in 30 days | 312 GB | 35 GB | 308 GB |

## Options for state

Only the last was built. The others were argued.

| Option | Why not |
| --- | --- |
| Merge facts in any order, and hold back only releases, terms and sweeps | [Sweeps](sweeps.md) make that safe for a keeper with room. But a full keeper, and findings, still rest on order, and every new rank would need its own argument |
| Every letter has all since the last report | No state at the reader, but state of a hundred letters never gets through 20% loss, and one shard can be larger than a letter |
| **A chain of editions, cut into leaves of 4 kB, merged strictly in order** | A loss holds later state up until it is repaired: by a report, or unasked within ten minutes of pass. In return letters bring no order that a session could not, and a sweep at the end of an edition can simply be signed |

Editions are numbered, and not named by the ledger's version, since one may differ from the last only in its sweeps or its scope.

## Packs

A pack that comes by letter is admitted by the ordinary intake, and then waits as a partial pack that no peer is sending. So the spool needs no bound or eviction of its own, and
drivers keep no books. The price is that pieces which come before their consignment are dropped. It is therefore repeated after 64 times its size.

There are no receipts. The sender lists the packs whose fate it does not know, and the reader answers from what it has now. So any bulletin may be lost, and either side may restart.
A pack that is in the post to one ground station goes last to another.

## Clocks

The design had absence, seating and routes use the wall-clock age of a letter. Then one wrong wall clock would make a whole planet seem silent, and a slow but steady post would too.
So absence still counts from a letter's arrival. *Postmarks* date what planners see, put spare seats on a node's own side, and lengthen the pause between proposals.

The forecast explains a silence along the whole way, since a control centre behind a ground station has no pass of its own. Without that, Mars took Earth's plan over in a conjunction.

## Wrong guesses

| Guess | What showed it |
| --- | --- |
| A pass's courier need not start over, as a session's does | A wiped reader never got its pack again, and a small disk got nothing |
| A forecast way with no pass since the last news explains the silence | It did so for good if the way never opened again, and nobody took over from a destroyed home |
| A report soon shows the loss of a pass's last letter | No later bulletin follows it, so that took two more passes. Its pieces are now taken back |
| Stray pieces can wait for a start's first step | A letter that came before it made them look awaited: 4 of 341 seeds |

## Cost and limits

- Each start of a writer sends its whole ledger once, and every fact is echoed to the node that it came from.
- A hold whose only copy is in the post, from a disk that is lost, stops no sweep.
- Lost pieces wait for a report, or for a sol. Only state is repeated sooner unasked.
- A full home lends no results that come by letter.

## Open

Of the swarm's first 401 mailed seeds, none broke a promise. Two failed by the first wrong guess above and four by the last. These six ended too slowly, and three were [traced later](../bugs/mailed-seeds.md):

| Seed, from 3000000000 | What was late | Suspicion |
| --- | --- | --- |
| 109 | A saved pack on one disk after twelve calm hours | Stowed packs are woken a few at a time, and put back before a letter can be answered |
| 132, 231 | Acceptance waits for a term | The pause between proposals doubled to 36 hours. It now follows the age of the news, and 132 still fails |
| 303 | A term keeps an ended start after the calm | The same. It passes now |
| 229 | A holder never gets its input | Not traced |
| 380 | A repeat of a standing plan is not made | Not traced. It passes now |

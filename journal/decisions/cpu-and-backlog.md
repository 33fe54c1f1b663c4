# Processor time that grew with the backlog

All figures are simulated, on one thread. The host had a load of 50 to 135 on 32 cores and no instruction counters, and the
faster program took 185 s of processor time on the reference where the slower had taken 142. So each profile is scaled until
the code that did not change (codec, sync, merges, simulator, audit) has the same weight. These are estimates from single
runs, against cfa7f91, and not timings.

## The cases

| case | what it is | what its profile showed |
| --- | --- | --- |
| reference | `corvid gen` | Flat: `dispatch` 15%, finding orphans 10%, encoding 8%, `tidy` 6% |
| jam | `gen --regime earth --rovers 20 --sols 2`, with the plans' `home` taken out, so that all results are bound for Earth | In a run of three sols, `dispatch` 28% and, unexpectedly, the search for packs to stow 27% |
| many | The reference's fleet for half a sol, with 50 plans of chains 20 deep: 240,000 tasks of 2 s | Finding orphans 52%. Short tasks bring chores every minute, and each round went through all unaccepted work |

## What each change gave

Shares are of the old program's total, and of the named functions' own time.

| change | case | before | after | alters steps |
| --- | --- | --- | --- | --- |
| A rover's backlog is added up by the ledger's runs, and not pack by pack | reference | `tidy` 4.1% | 0.6% | no |
| News is traced back 3, 12 and only then 48 hours | reference | `search` 0.9% | 0.4% | no |
| Overdue tasks whose lead input is elsewhere are dropped at once, and no saved cell is copied | many | `worth_claiming`, `stranded` and `clone` 23.6% | 0.1%, with the next row | no |
| Chores rest 10 ms for each open run, unless the node is well connected or a deadline is short | many | `claim_orphans` 17.3% | 2.5%, with the row above | yes |
| Each pack that must stay in memory puts the hasty search off by 100 ms | jam | `may_stow` and its loop 16.5% | 0.4% | yes |
| Jammed results that were of no use to a neighbour are sampled, 64 at a time | jam | `carry` 6.0% | 4.6% | yes |

With the last three switched off, a run of 15 rovers had the old step hash. `sim/tests/sim/effort.rs` counts the work of each of them, and
each test failed with its change off.

| case | time, against the old | on time, old | new |
| --- | --- | --- | --- |
| many, first form of the sample | 0.28 | 211,020 | 211,020 |
| jam | 0.65 | 46,616 | 46,630 |
| reference | 0.88 | 334,092 | 334,061 |
| `thin`, one sol of seed 2, as are the rest | 0.99 | 181,521 | 181,519 |
| `earth` | 0.85 | 187,320 | 187,333 |
| `orbiter-only` | 0.86 | 185,629 | 185,542 |
| `cut-off-teams` | 0.92 | 187,276 | 187,277 |
| `storm` | 0.90 | 168,494 | 168,483 |
| `home-down` | 0.89 | 189,744 | 189,742 |

## What missed

- **The reference is not halved.** No function has over 4% of what is left, as in [the earlier passes](protocol-cost.md).
- **The sample does far less in jam than in its test,** where a contact weighs 64 packs instead of 998. In its first form any sampled
  pack that was to be offered had the whole jam weighed. The guess was that this happened at most contacts, because a pack remembers only eight
  holders. Waiting for the peer's answer changed nothing: 4.4% and then 4.6%. The cause is not known. A link to the jam's destination is still
  swept whole at each round of chores, and any change of who is overdue has every pack weighed again.
- `dense` spends its time on merging, encoding and sharing work, none of which changed. Two million tasks were not run.

A plain limit on the packs of a sweep was not built: a relay's pass would no longer take the highest priority first.

## The jam's cause

A sample of one weighing in 1,009 showed it. Of 25 million weighings in three sols, nearly half were between two rovers, for results that two landers already kept.
The way to Earth is so long that every deadline seemed close, so every rover got a spare copy, and then weighed it at each contact. The cost was the policy's, and not the courier's.

| `jam`, three sols | On time | Payload, GB | Metadata, MB | Processor, s |
| --- | --: | --: | --: | --: |
| Before | 58,985 | 2,856 | 814 | 211 |
| Such a result never counts as stuck | 59,018 | 2,663 | 710 | 188 |
| **It goes to a rover only if some future has it arrive sooner** | 59,365 | 1,912 | 299 | 151 |

The last build had a few other changes too. With only this rule switched, `earth` seeds 7 to 9 had 16 to 31% less metadata, 8 to 22% less processor time, and as much on time.
Two sols of seed 7 had 0.5 points fewer on time in the last build than in the first. That was not traced.

## Two million tasks

100 plans of chains 20 deep now get through their half sol in 667 s of processor time, with 1,692,038 accepted and a clean audit. That is 0.33 ms a task, where `reference` takes 0.44 on the same busy host.
Three searches there grew with the backlog, at 4 to 6% each: all earmarked tasks at each receipt, all items for each new plan, and all short tasks for each want.
The first now waits for a receipt of an input, and the others cost less for each entry. They were not timed apart.

## Why the reference is not halved

Its profile by whole call trees has no part that could give that:

| Part | Share |
| --- | --: |
| Weighing and consigning packs | 13% |
| The simulator's own disks, probes and audit | about 13% |
| Merging and pushing state, and reacting to it | 11% |
| Storing, tidying and stowing packs | 9% |
| Encoding messages, to count their bytes | 7% |
| Claims | 6% |
| Sharing work | 5% |
| Starting and ending jobs | 6% |

Removing the largest four altogether would not be enough. It would take fewer contacts' worth of decisions, which is a trade against tasks on time.
`dense`, with six times the contacts, costs 3.3 times as much a task, and its profile is as flat.

# Splitting the node

`Node` was one type whose every method could change every field. Storing an item judged results, counted inputs and
rebuilt the agenda in the middle of the store's own work, and any of those could call the store again. The rules that kept
this safe were written nowhere. It is now six components and a shared context, as [ARCHITECTURE.md](../../ARCHITECTURE.md#inside-a-node) describes.

## Before and after

The counts come from a textual scan of `crates/core/src/node` for the methods of `Node` and of the component types.
It misses calls through a trait object or a function value.

| | 3942560 | just before (cac7608) | after (9ca9bf5) |
| --- | --: | --: | --: |
| Fields of `Node` | 35 | 42 | 9 |
| Methods of `Node` | 322 | 462 | 63 |
| Of those, with `&mut self` | 200 | 270 | 42 |
| Files with an `impl Node` | 36 | 52 | 14 |
| Files in the largest cycle of calls | 34 | 49 | 4 |
| Pairs of files that call each other | 41 | 61 | 10 |
| Methods that can call themselves through others | 0 | 3 | 0 |

No cycle of files spans two components.

| part | fields | methods |
| --- | --: | --: |
| `storage` | 10 | 142 |
| `work` | 6 | 83 |
| `plans` | 3 | 77 |
| `names`, with `Lookup` | 4 | 75 |
| `acceptance`, with `Selection` | 2 | 50 |
| `transport` | 3 | 42 |
| `context` | 17 | 28 |

The code got longer: the two commits of the split added about 1,600 lines to 15,400. They are the 23 signals with their
routing, the structs in `access`, more imports, and lines that wrap because `self.ledger` became `self.cx.ledger`.
`storage` is still large, and every component can change the whole context.

## Options

Only the last was built. The others fell to a table of what each method reads and changes, directly or through others.

| option | why not, or why |
| --- | --- |
| Private fields in folders, with the methods left on `Node` | Any method could still call any other, so the cycle stays. |
| A stack in which each layer owns the one below | Reads go every way. Eviction asks which packs the jobs read, the courier asks what is wanted, and the policy's view needs work, storage and transport at once. |
| Methods on the state, with the other components as arguments | Most methods of `work` and `storage` would take five more arguments. This is used only for the questions that others ask, which need one or two. |
| Signals for everything, with no component ever changing another | A job must know at once whether there is room for its output. That would have become a protocol of two signals and a new state. |
| **A struct of borrows for each component, signals upwards, and a few calls downwards** | Reads are free and cannot do harm. Changes go one way: `work` to `plans` and `storage`, and `plans`, `names` and `acceptance` to `storage`. Bodies keep their shape. |

## The steps, and how each was checked

All runs are simulated. The step hash was compared on 19 scenarios: 16 cases of the swarm, an eviction storm with
releases, a lost home, and teams with their own plans.

| step | order of events | check |
| --- | --- | --- |
| Calls back up the graph become signals (2f55895) | Changes | 2,400 seeds of the swarm. Two failed, 51000186 and 51001530, and both fail without the change too. All tests of `core` and `sim` pass as they were. |
| The type is split, and the files move (29977b1) | The same | 19 equal hashes, and 2,400 new seeds with no failure |
| Two chores run from the chores, and failures are weighed only when a cell changes | Changes | 1,800 new seeds with no failure |
| The files of `storage` are layered, and the router looks before it loops | The same | 19 equal hashes, and 2,040 new seeds with no failure |
| Timers, the stopping of jobs, and the review of rolls | The same | 19 equal hashes |
| Renames, and one function for revisions | The same, by reading | No hash was compared. The 2,040 seeds above include them. |

The share of the roofline that is on time, over seeds 1 to 3:

| regime | before | after the first two steps |
| --- | --: | --: |
| `reference` | 99.89 | 99.87 |
| `tactical` | 93.13 | 93.12 |
| `thin` | 98.52 | 98.50 |
| `home-lost` | 99.84 | 99.83 |

All four are a little lower. Single seeds move both ways, by up to 0.17, and I found no cause.

The signals came first, in the old type, so that the change of behaviour is a small diff that can be read. The split itself was
made by a script, which gave each method its type from its callers and each field its prefix from its owner. It needed about
twenty corrections by hand, nearly all for borrows.

## What the order of signals needed

- **First in, first out.** Delivering a handler's own signals first would be closer to the old nested calls. But judging one
  item can refuse a copy whose arrival is still in the queue, and its count would go below zero.
- **Counts of inputs go before any signal.** Taking up a plan and voiding a name both ask the shelf what has been counted.
  So the shelf keeps its own list of names that came and went, and `plans` empties it first.
- **Jobs start one at a time,** with a delivery after each, since the room for one job's output can cost another its input.
- **A link's end is a call from `Node`, and no signal.** A link that comes up first ends any old session. A signal would have
  reached storage once the new one was open, and sent it a receipt from the old.

The new order also mended a fault. When making room for a job's output evicted that job's own input, the input was counted out
first and the task held back afterwards. By my reading, the return of a raw input did not lift that. With the old order put back, the swarm
meets the case in 1 of 880 seeds (54000339).

## What it costs

Instructions of `sim --jobs 1` under callgrind, in the release profile, for 12 rovers. Each row adds one change to the one before, and nothing else.

| | lost home | eviction storm |
| --- | --: | --: |
| Before | 6.272 G | 23.163 G |
| Signals | +1.09% | +0.57% |
| The split | +1.74% | +0.93% |
| `deliver` looks for a signal before it enters its loop | +1.34% | +0.81% |
| `settle` does the same | +0.59% | +0.43% |
| No review of rolls unless a pack waits | +0.36% | +0.35% |

The aim was no cost at all, and a third of a percent is left. I had expected the queue and the structs of borrows to be the cost.
Most of it was calls that found nothing to do: a step settles six times, and the loops have long prologues once the routing is inlined into them.
CPU seconds could not show any of this. On shared machines, the same two programs differed by -14% to +14% from regime to regime.

## One mechanism for one idea

| was | is |
| --- | --- |
| Custody and homes each kept who is absent, and each went over the shelf when that changed | `Suspects`, in the context |
| Commands and handlers pushed the ledger themselves, settling it in the middle of their work | They ask with `push_soon`, and the push follows the next `settle` |
| Eight places counted a revision up, four of them by the clock | `next_revision` and `dated_revision` |
| Two chores ran in every step, and compared times to tell whether a round had just been | They are called from the round |
| `is_due` was also called to set the timer, and its answer dropped | `wake_at`, and the answer must be used |

Two rules delete other nodes' results from a rover: after four hours if it only carried them, and otherwise after two sols.
I began to make them one, and gave it up. They spare different packs, so one rule would have been longer than the two.
Tenants and reaches, the four ways in which old state leaves memory, and the flooding baseline's branches are as they were.

## One meaning for each word

| word | now means only | the other thing is now |
| --- | --- | --- |
| seal | the list of a prefix | A pack is *closed*. |
| lane | a queue of tasks | A session has two *channels*, and a simulated link two *directions*. The API's timeline keeps its `lanes`. |
| release | a planner's deletion | A rover deletes on two *acknowledgments*. |
| spare | a copy that may be deleted | The store keeps a *backup* of each manifest. |
| promise | a guarantee | Work is *earmarked* for a peer until that has the inputs. |
| duty | a task on the agenda | a copy token |
| seat | a vote in a term | A job has a *grant* of cores. |
| bid | an offer to be a task's site | A proposer of a term has a *candidacy*. |
| outlook | what a planner can expect | A panel has an *attendance*. |

*Loan* still has two: the urgency that one task lends another, and a pack that a client may read before its turn.

## Invariants

Each component recounts its own state after every 32nd step of a node in the swarm. To see that the checks can fail, I took
out one call of the router at a time and ran 12 seeds.

| left out | seeds that failed |
| --- | --: |
| Forgetting earmarks, suspending fetches or closing the sync when a link ends | 12 each |
| Indexing a node's wants | 11 |
| Joining a plan's panel | 9 |
| Following a takeover | 2 |
| Reviewing duties when their inputs change | 0, and then 11 |

The last showed a gap: the checks compared the counts of inputs with the shelf, but not a waiting task with its count. They do now.

# Seeds that still fail

**Open.** These seeds were traced after the code was frozen, so no fix and no workaround was tried. *Seen* means that a trace or the scenario shows it, and *read* that it follows only from the code.
All fail at c2bec144, but for 3002100199, which was run only at 4d964518. `corvid swarm --seeds N --trace NODE` replays one. None of these failures is a wrong result, or a loss of data that was not released.

| Cause | Seeds | Fault of | How long it lasts |
| --- | --- | --- | --- |
| A mark revives an outdated acknowledgment | 2002100629 | The product | The released data is gone |
| A token goes to a destroyed node again and again | 2001201719 | The product | Days for each hand-over |
| Two sides outbid each other's terms | 3001200376 | The product | No end in 21 hours |
| Data stops two hops by letter from its node | 3001200250, 3001200369, 3001200495 | The product | No end in three to four days |
| Witnesses restart faster than letters travel | 3001200334, 3002100123, 3001250057 | A stated limit of the product | While the restarts go on |
| Every confirming run is lost | 3001200678, 3077100054 | A known issue of the product | Until a `retry` |
| Released data rightly stays | 3002900103, 2001203414 | The check | |
| A plan names a retired home | 3002100199, 3002100289, 3002150018 | The case | |

Seed 3002100114 has [its own page](saved-by-a-letter-from-a-lost-disk.md). Seeds that only ran out of time were not traced.

## A mark revives an outdated acknowledgment

This one [is fixed](mark-revives-outdated-acknowledgment.md).

The audit says that rover-2 "deleted raw pack 3-11b35ec7a39a-7, and left it on no node". **Seen:**

| Second | Event |
| --- | --- |
| 40,849 | Rover-2 takes copy token 514. Rover-5 has 513, and both landers have 512 |
| 43,330 | Lander-2 rightly evicts its copy under the rovers' tokens |
| 44,225 | A planner releases `raw/` on lander-1 |
| 45,196 | Lander-1, which has taken token 640, deletes its copy. Four rovers follow |
| 47,535 | Rover-2 evicts the last copy, and names the two landers as its keepers |

**Read.** Lander-1 had not heard of the rovers' tokens, and marked the pack with itself and lander-2 as keepers. In `PackCell::join` a mark replaces all tokens, higher ones too, and an eviction retracts none.
So rover-2 counted a token that ranked below its own, for a copy that had gone before the release.

Both landers had stored the pack, as promise 2 asks, but the rule of ranks did not hold. A user sees released data go. The harm is that a pin which comes late finds no copy to rescue.

**Likely fix.** Let a mark keep its tokens' numbers, so that a rover with a higher token rescues the pack. The numbers are zeroed so that neighbouring cells are equal, so this costs ledger space.

## A token goes to a destroyed node again and again

This one [is fixed](token-goes-to-destroyed-node.md).

## Two sides outbid each other's terms

This one [is fixed](rival-terms-by-letter.md).

## Data stops two hops by letter from its node

This one [is fixed](pin-unmet-over-two-hops.md).

## Witnesses restart faster than letters travel

**Seen.** In 3001200334 and 3002100123, six nodes each restart 22 to 46 times in the last 96 hours, in a fleet that is three hops of 24 minutes wide.
In the first, every node says that a saved result waits for a term. In the second, the term's number has risen by over 200, and a task stays `failing`. Seed 3001250057 is put here only for its message, its links and its restarts.

**Read.** This is what [restarts and letters](restarts-and-letters.md#terms) left: most members must outlive one round trip together. That rule keeps acceptance safe.

**Likely fix.** Once a term does open, move the seats to nodes that stay up. Until then, name such nodes as witnesses.

**Test.** `witnesses_that_are_hops_apart_accept_though_each_restarts_every_two_hours` is expected to fail. Its six witnesses in a row accept nothing in two days if each restarts every 6 hours, and all if every 12.

## Every confirming run is lost

**Seen.** `free/0/20` has one unsure result. Its estimate is 519 s, but its later runs go on for hours, on nodes that restart every few hours. Nine are recorded as lost, and the witnesses give the task up after the automatic retry.

This is [a correct task that fails](lost-task-reads-failed-and-then-finishes.md). The check excuses a task that was given up only if its kind is flaky.

Seed 3077100054 shows the same at d5aee4c0: all nine runs of a task are recorded as lost on one rover, and the witnesses give it up.
`a_sound_task_finishes_though_its_nodes_went_down_under_both_rounds` stages it, and is expected to fail.

## Released data rightly stays

`check_purged` goes by names. It objects if one pack with a name was deleted everywhere, and another pack with that name stays.

- **3002900103.** After rot, rover-2 moved a sound dataset into a new pack. The old pack was deleted, and the new one rests on lander-1 and rovers (seen). Released raw data goes only once no rover is its keeper.
  The fleet has one lander, but the check counts its relay as a second (read). It should leave relays out. The seed has since shifted, and the check is unchanged in this.
- **2001203414.** Lander-2 took a pin at 21,639 s, met rover-2, and was rolled back to before the pin. Five seconds after meeting rover-2 again, it moved the dataset into a new pack (seen).
  So the pin had come back, while the audit counts no pin whose node has lost its disk (read). Taking any pin that every node knows as a hold passes the seed, but a second model rejected that, since a pin that wrongly outlived its unpin would pass too. The check is unchanged.

## A plan names a retired home

The case names a `home`, destroys it, and submits the plan after the retirement. In 3002100289 those happen at 447,880 s, 449,090 s and 449,963 s. The node rightly refuses with "home: rover-4 is retired; name another node".
The other two seeds give the same refusal. A case now expects it, if its scenario has retired that home by then.

## Seeds that fail at d41eeb1d or later

A model traced these. Seeds 2000730291, 2301960306, 3002730079 and 3002730363 have passed since, which may be only a shift. Seeds 2301960166 and 3000740039 still fail.

| Seed | What fails | Fault of | State |
| --- | --- | --- | --- |
| 2300730354, 2000730291 | A recount finds all inputs of a task present, and the count does not | The check | Replaced |
| 2301730057 | A `verify` task gets no second run in four days | The product | [Fixed](travelled-token-gets-no-second-run.md) |
| 2301960306 | An input does not cross a small lander in four days | The product | [Open](input-does-not-cross-full-lander.md) |
| 3000740039 | No term opens in a calm of 21 hours | The product | [Open](dead-writer-delays-a-term.md) |
| 2301960166 | An accepted output that is sent on request does not count as saved | The case | Unchanged |
| 3002730363 | Raw data is not saved in a group of three rovers and two relays | Likely the product | Likely [fixed](raw-data-unsaved-beside-full-relay.md) |
| 3002730079 | Two terms are live after the calm, and one node of eleven differs from the rest | Not traced | No test |

- **2300730354.** The task is a gather of which every input is void. The manual has it skipped, so the count rightly says that it cannot run. `check_inputs` asked whether all its real inputs are here, which is true of an empty list.
  It now demands that such a gather is counted as lacking inputs. It goes by the void inputs, and not by the set `emptied` that the count uses.
  `a_recount_agrees_that_a_gather_of_void_inputs_cannot_run` runs the seed, and fails with the old check. Seed 2000730291 is put here for its message, and because one of its plans has a gather at that index.
- **2301960166.** Seen: the output's two packs lie only on rover-1 and rover-4. Rot hits rover-4 at 1,321,166 s, and it reports none in these packs, which nobody reads.
  The case keeps the default `scrub` of 7 sols, but ends four days after the rot. A copy of it that may last 400,000 s longer passes. Such a case should last for a whole `scrub` after its last rot.
- **3002730363.** Seen: the fleet has no archive, and the other two rovers have no room for a frame of 40 MB. Relay-1 holds 244 of its 400 MB, so the frame would take it over five eighths.
  That limit has since been lifted for such fleets. The seed was not run just before and after that change.
- **3002730079.** It differs from 3000740039, in which all nodes hold the same terms.

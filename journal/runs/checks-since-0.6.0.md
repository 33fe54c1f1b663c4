# Checks that changed after 0.6.0

A reader, who is a model, had listed the checks that were less strict in 0.7.0 than in 0.6.0 (be076b66). Another went through that list on 0.8.0.

## As strict again

| Check | How it was eased | Now |
| --- | --- | --- |
| `wait` in tests/bugs/lib.py | Exit 1 for unread data passed, in every script | Only exit 0 passes. Ten of the twelve scripts that wait beside a seal pass so. The other two need 0.5.0, and by reading leave nothing unread |
| The audit of kinds that are said to vary | Faults on a quarter of like nodes excused that | They must be over half, which is the product's own limit. `nor_do_faults_on_half_of_like_nodes_excuse_that` pins it. Thirty new seeds with two or more such faults pass |
| The script revision-elsewhere-strands-accepted | Its rover was down for the first run | It plays both, with one verdict. With the rover up, it no longer needs that rover to lack the mesh |
| The benches of repeats | They kept a lead of 48 hours | They run [at the default](checks-changed-for-0.8.0.md) |
| The swarm's double loss | It never read `status` | It compares that with the disks. It still strikes only after the work, and only with three roomy landers or archives |
| The record | A lost cancel was among its expected alarms | That bug is fixed. Three more of those alarms are gone, as below |

## Replaced by one as strict

| Check | What it once required | Why that cannot be had | What it requires |
| --- | --- | --- | --- |
| The swarm's progress | An unconfirmed result on a flagged input is announced | [That was a bug](../../tests/bugs/unverified-result-is-announced/README) | Its bytes reach the node, and it is not announced. With a spare host it must be confirmed |
| known-mismatch-accepted-on-one-run | A decided run loses to two that agree later | [A client may have been told](../bugs/known-mismatch-accepted-on-one-run.md) | That run wins, `why` says so beforehand, and the task stays flagged |
| A task with one able node, in unsure.rs | That node settles its own runs | Word of who has the program can be old, and [one node then outvoted itself](../bugs/old-fleet-file-lets-one-node-outvote.md) | It fails, after exactly two runs. It finishes if an absent node's word comes within the `silence` |
| Rivals, in standing/rivals.rs | Retiring the absent witness ends the wait | [It may have carried the other plan](../bugs/both-rivals-accepted.md) | `--destroyed` ends it, and a mere retirement must not. A node that was retired long before is a known issue, with a test |
| repeat-made-twice | The same verdict, with a period of 3 hours | Such repeats are now made six days ahead, so none that both homes make begins within the script | The same, at 8 minutes. It is broken unless both homes make one repeat |
| The audit of repeats | A repeat is just the scenario's plan | Repeats now follow revisions. In a fork no version is the right one | Each input is a version of the written one, and outside forks the latest that its maker knew |
| `start_unsure`, and the script that refuses `bpf` | Second runs on default nodes | Default nodes under root make none, so two scripts passed without one | The same verdicts, on nodes that do make second runs |
| An output on request | It stays off a home that is its maker's neighbour | The second copy may go to any neighbour, as the manual says | The same on a home that is not one |
| The control of the runway's shortage | The rover is "not short" | It is short, with about 100 hours left, and only a lost lander shows all of that | Its estimate lies between two bounds, which hold the threshold between them |
| The runner's watching | A disturbed run gives no result | It now starts again, which is better | The result is that of the later try alone. Without a sentry, the run is unsure and needs a second |

## Not restored

| Check | Why |
| --- | --- |
| The audit only counts a faulty node's unflagged wrong results | Spot checks sample, so no rule over all cases is true. Staged tests require zero after a verdict, and the swarm requires it after a `distrust`. The blind spots are known issues |
| A kind may be said to vary beside a faulty node that has no like | Nothing tells that from a program that varies only on its processor |
| The ceiling counts second runs and gathered inputs | It is a yardstick, and the fleet must do that work. Shares of it cannot be compared across 0.7.0 where nodes are unsure or plans gather |
| With neither namespaces nor a listener, a script that opens a file gives no result | Nothing tells that opening from a refused one. The other choice accepts short outputs |
| A task that stops its own step must be `suspendable` where there is no sentry | Nothing tells its stops from an outsider's there |
| The operator's guide repeats a put | A new fleet file restarts the node. Nodes would have to take one up while they run |
| tools/test_own_sol.py runs at 10 times the speed, not 20, and audits no promise 5 | Its real programs take real time. **No other speed was tried,** since the machine had three times as much work as cores |

## The record's alarms

tests/record has gained stories on a few hot names, a comparison of every view of a plan, and a load of over 50,000 items. Each of their rules has a doctored record.
Four runs were clean: hot names in a fleet of 130, all stories with letters, races and rivals with three wipes, and the crowd with a wiped lander.
The rules below were tried on doctored records, and no run was seen to need them. The first has a cost: at the default `silence`, a short run with a wipe judges no sweep.

| Check | It now allows just this | It still fails |
| --- | --- | --- |
| `sweeps_end` | One `silence` after a wipe or rollback | After that, and after rot |
| `announced_is_readable` | A refusal of a name whose two sides had been given. A `delivered` run that is read over 10 minutes later, and is then served as provisional | For equal sides, a `final` result, or an earlier read |
| `fetches_arrive` | A request whose day a leap ended before all links had been up for 15 real seconds | If they had been |
| `sound_refusals` | "unknown node" from a node that still does not list it, with no such spell since it was added | If it lists it, or news had time to come |

The other alarms stay. Two are known issues, and the rest come from a run that ends too soon, or from a flag that is listed only while a node has both sides.

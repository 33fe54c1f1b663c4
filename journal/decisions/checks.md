# Finding a node that computes wrongly

With one run for each task, a rover that spoiled a fifth of its runs had 888 wrong results accepted in a simulated sol, and
none was flagged. `verify` on everything costs 22% of the tasks on time.

## The choice

A node makes stored results again, and throws the output away: 1 in 50 of its own runs, and one of another node's for each 600
that arrive. It picks only results whose inputs it has, so a check needs no token, vote or transfer.

- **A check that differs runs once more.** Two different runs mean that the checker *wavers*. Two equal ones *contradict* the
  result. Only wavering counts against the checker, or a program that prints the date would get a node blamed after midnight.
- **A difference opens a question.** The suspect checks until 200 agree or 24 differ, and its likes supply controls. Their older
  agreements are thrown away, since a new plan's arguments may be what makes a kind vary.
- **Likes** have the same model of processor and instruction sets. A node with none is never blamed.
- **The verdict** takes a chance of under 1 in a million by Fisher's test, or 1 in a billion on the word of one other node.
  Any node may write it, so it needs neither the suspect nor its disk.
- **Its results are then in doubt,** back to a sol before the earliest wrong one. Any node with the inputs clears or flags them.
  After 12 hours [the rest is flagged](doubts.md). The mark that clears a run says that it equals itself, which no rule of voting reads.
- **It leaves its tasks to others** while it has word of them that is under an hour old, and until the deadline. What it does run is unsure.
- **Trust returns** after 300 checks in a row that agree. A stuck node must agree with other nodes' results.

## Results

These are simulated sols at the brief's size, by `python3 -m bench.bad_rover`, on the new seed 9207. They predate [the tester's fixes](#what-harmed-sound-fleets).

| Fault | On time | Checks' hours, and what they add to slot time | Wrong, with dependents | Tasks flagged | Wrong and unflagged |
| --- | --: | --: | --: | --: | --: |
| None | 186,401 | 64.6, 2.6% | 0 | 0 | 0 |
| 3% of runs | 186,390 | 108.7, 4.4% | 108 | 58 | 0 |
| 20% | 186,447 | 89.1, 3.6% | 227 | 172 | 0 |
| 100% | 186,485 | 102.8, 4.2% | 760 | 757 | 0 |

Four real nodes on a loaded machine flagged all 162 wrong results of a rover that spoiled 20%, and all 236 at 100%, and no right one.

The sols below are older. They were run with one check of another node for each 400 arrivals, and the stuck bit needed two accusers.

| Fault | Seed | On time | Without checks or fault | Wrong, with dependents | Tasks flagged | Wrong and unflagged |
| --- | --- | --: | --: | --: | --: | --: |
| None | 9101 | 190,650 | 190,682 | 0 | 0 | 0 |
| None | 9102 | 199,232 | 199,230 | 0 | 0 | 0 |
| 3% of runs | 9101 | 190,643 | 190,682 | 134 | 74 | 0 |
| 3% | 9102 | 199,231 | 199,230 | 75 | 43 | 0 |
| 3% from hour 12 | 9101 | 190,659 | 190,682 | 12 | 10 | 0 |
| 20%, destroyed at hour 5 | 9101 | 189,279 | 190,682 | 211 | 255 | 0 |
| 20% | 9102 | 199,229 | 199,230 | 208 | 163 | 0 |
| 100% | 9101 | 190,642 | 190,682 | 665 | 663 | 0 |
| Stuck bit in 20% of tasks | 9102 | 199,230 | 199,230 | 327 | 255 | 0 |

## What else was tried

| Option | What happened |
| --- | --- |
| 1 run in 50 is unsure | In a trial, sampled tasks of a varying kind never finished |
| A plan in which landers repeat 2% | In a trial it cost 2% more payload, and needs an arbiter |
| A node only checks, blames and looks back by itself | The trial left all 103 wrong results unflagged at 100%, since no two checks agreed. It cannot see a stuck bit, and ends with the node |
| A stuck bit needs two accusers | With one lander, only that stores a rover's results, and the test had no verdict in two sols |
| A kind differs by processor if two separate pairs of nodes disagree | With one lander all pairs share it, and the kind was never named. Now it is enough that one node bears out its likes and contradicts two others |
| One check of another node for each 400 arrivals | Slot time rose by 3.2% on seed 9102, where checks took 71.5 hours. An earlier build gave 1.1% on 9101, which is unexplained. At 600 it was 2.6% on seed 9207 |
| The audit counts checks as runs | They passed for duplicates, and could have passed for confirming runs. They have their own evidence and `check_slot_s` |

## What harmed sound fleets

A model that had not written the checks tried ordinary programs on four simulated rovers and a lander. Each case is a test in `crates/sim/tests/sim/checks.rs`.

| Case | What happened | The rule now |
| --- | --- | --- |
| A kind varies on one rover's data | The rover was blamed. The lander then wavered on its results in doubt, and was blamed too | Others check a wavering node's results. Wavering that two nodes share counts against neither. If a checker wavers there far more than elsewhere, the kind is named and the verdict is lifted |
| A program stamps the date, and only one rover's results are from yesterday | That rover was blamed | A contradiction counts once a later check has borne out a result that is as old |
| The same, or the host's name | With the rule above, 1,477 and 659 right results were still flagged | Before a verdict, only a node's first two contradicted results are flagged |
| The lander has a stuck bit for 40 minutes | It convicted a sound rover | A suspect's checks are shuffled with their controls, and a lone accuser that contradicts others too convicts nobody. It is named in the kind's warning |
| No result can serve as a control | The checker went through all that it stored, and checks took 29% of slot time | It draws only what would count |
| A task of 9 hours keeps checkpoints, on a budget of 2 | Its check began, and could not be suspended | A check must fit in one wake and budget |

Shuffling was the first guess for the lander, and alone it left 12 of 18 runs with a sound rover blamed. Checks of a node stop at 24 differences and
go on to 200 agreements, so a fault that ends leaves one node with a far higher share. With the second rule, none of the 18 blames anybody.
Shuffling stays because Fisher's test assumes it. No test fails without it.

## Limits

- Detection counts runs. A node that makes a few results a sol takes weeks, and a stuck bit takes about 300 results over the share that it spoils.
- Others check a node once it has made 50 results of a kind, or has run for three hours. A stuck bit that only unsure nodes can check is never found.
- Nobody stores a lone lander's results with their inputs, so its stuck bit gives only the warning. So do two stuck rovers with one accuser.
- A kind that varies on one rover's data gets that rover blamed until another node runs those tasks. If each host has its own bytes there, it looks
  like a stuck bit, and 994 right results were flagged. A third node could tell, but none is asked.
- A node with a processor of its own is not blamed for wavering, since a program may vary only there.
- Faults on over half of like nodes, and at least two, look like a varying kind.
- One difference costs each node up to some hundred checks, which was 20 to 45% of slot time in five-node fleets with 4,400 to 6,000 tasks.
- A varying kind cannot be checked, so a faulty node's results of it are all flagged.

### Attempts at three limits

The first two [have since been fixed](../bugs/spot-check-seeds-that-fail.md#nodes-whose-runs-are-unsure). The switches are in [a patch](../bugs/open-wrong-results.patch) on d3bf1e80. Each was run on the 19 tests of `checks.rs`, and not in the swarm or at full size.

| Limit, and its test | Tried | What happened |
| --- | --- | --- |
| `a_stuck_bit_is_found_on_a_node_whose_runs_are_unsure` | Others check a node though it has made no check itself (`TRY_UNSURE`) | No test changed, and there was still no verdict in a sol. What else holds it back was not traced. A system could avoid this one |
| `two_faulty_nodes_of_five_are_found` | A kind varies only if it does on over half of the like nodes (`TRY_MOST`) | A verdict came, and no other test changed. It is the next thing to measure. It only moves the limit to half, and a kind that seldom varies would take longer to be named, while its nodes can be blamed |
| `a_host_s_name_in_one_rover_s_tasks_does_no_harm` | A stuck bit needs two accusers, as [above](#what-else-was-tried) | With one lander, no stuck bit was then found |

The last cannot be avoided where only that rover and one other node may run its tasks, as in the test. In one history the rover has a stuck bit that just those tasks meet. In the other, just those tasks print the host's name.
In both, each of the two repeats its own bytes, they differ on those tasks, and they agree on all others. A rule that finds the first blames the second. Where a third node may run them, it could be asked, and that part is a bug.
It is not enough that the third differs from the rover too, as it does in both histories. It must be compared with the first checker, whose bytes are not posted, and the verdict must wait until it has fetched the inputs. That is not built.

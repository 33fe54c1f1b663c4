# Seeds that stall, and one that misses a clash

**Open.** A model traced all six seeds at ca5e3d19, with the code frozen. So no fix or workaround was tried, no test was written, and no check was changed.
*Seen* means that a trace or the scenario shows it, and *read* that it follows only from the code. None lost data or accepted a wrong result. The first lets a name give other bytes without a flag.

| Cause | Seed | Fault of | CPU seconds | Traced |
| --- | --- | --- | --- | --- |
| [The last lander alone remembers its own names](#the-last-lander-alone-remembers-its-own-names) | 2335060159 | The product | 25 | Yes |
| [A sale never ends](#a-sale-never-ends) | 3035060162 | The product | 18 | Yes |
| [A retrial is spent in three minutes](#a-retrial-is-spent-in-three-minutes) | 2045060141 | The product | 71 | Yes, but its cause only in part |
| [Both rounds of runs are lost](#both-rounds-of-runs-are-lost) | 2045060339 | A known issue of the product | 138, with the trace | Yes |
| The same | 2335060032 | The same | 20 | Yes |
| [A result rests on five runs that differ](#a-result-rests-on-five-runs-that-differ) | 2545060051 | Likely the check | 74 | Yes, but not what `status` says |

The seconds are those of a release build with `--jobs 1`, on a shared machine. A trace of many nodes can double them.
The first three seeds are tests in crates/sim/tests/sim/stalls.rs, which are expected to fail.

## The last lander alone remembers its own names

Later changes have shifted this seed, and it passes. [A script on real nodes](../../tests/bugs/known-last-lander-forgets-name/README) has replaced its test, and the bug [is fixed](known-last-lander-forgets-name.md).

```sh
corvid swarm --seeds 2335060159 --trace lander-1,lander-3,rover-2,rover-4
```

The check says that `pool/in/1` has had two contents, "and is sound on rover-2". **Seen:**

| Second | Event |
| --- | --- |
| 3,366 | Lander-2 is destroyed |
| 6,249 | The name is put on lander-1. Lander-3 takes the second copy, and no rover ever stores it |
| 59,954 | Lander-3 is destroyed |
| 61,466 | It is retired, and `pool/` is released. Lander-1 deletes the pack 81 seconds later |
| 176,540 | Lander-1 is destroyed, 32 hours after that |
| 259,776 | Other bytes are put under the name on rover-4. They are saved, and rover-2 has them without a flag |

**Read.** Beside the fleet's last lander, a pack's maker [keeps the second copy of its page](../decisions/pages-are-copied-back.md). Here the maker is that lander, so the page stays on one disk.
In `survey_pages`, rovers stand in only once no lander is left, and then there is nobody to ask.

A user can put other bytes under a released name, and read them, with no refusal and no flag. That is a wrong answer, since [a release must not hide a clash](../../docs/promises.md#how-long-names-are-remembered).
It takes data that was put on the last lander or archive, its release, and the loss of that disk. Only released data is gone.

**Likely fix.** Let the first rover stand in where the maker is the last lander, or is gone.

## A sale never ends

```sh
corvid swarm --seeds 3035060162 --trace lander-2
```

`daily/0/4/1` has its input, and never runs. **Seen:** lander-2, which has no slots, holds its token. From 17,132 s it meets only lander-1, which has none either, and which meets a rover that has a slot.
Lander-2 offers the task as ready work from 32,230 s to the end, 92 hours later, and lander-1 does not take it. Meanwhile the waits that lander-2 publishes for its former neighbours grow by a minute each minute, to 95 hours and more.

The task's two siblings ran within two minutes. It alone has an amended deadline, of 32 seconds. Why only they found a taker was not traced.

**Read.** A lander without slots sells its tasks, and sends one straight to a node that can run it only once the sale has ended. `is_unsold` ends a sale after four mean waits for the nearest neighbour with slots.
But `waits` takes the wait for a link that is gone to be as long as the gap so far, and no neighbour is forgotten. So the limit grows four times as fast as the time that has passed.

A user sees a task wait for good beside idle rovers. On the lander, `why` says that it waits for another node. Nothing is lost, and no answer is wrong.

**Fixed in 0.8.0,** after [seed 3045120001](../runs/seeds-of-0.8.0.md#a-sale-never-ends) met it again. Links that are gone no longer count for that limit.
A gap counts as gone once it is twice the longest so far, so a relay in its first orbits may end a sale after an eighth of the plan's span.

**Test.** `a_sale_ends_though_the_only_rover_that_came_by_has_left`, whose lander meets only an archive. An earlier staged case, with a lander in that place, passed without the fix. Why the landers of the two seeds took nothing was not traced.

## A retrial is spent in three minutes

```sh
corvid swarm --seeds 2045060141 --trace rover-2
```

`gather/0/1/2` takes 89 seconds, and only rover-2 may run it. That rover crashes every 60 to 90 seconds for over four hours. **Seen:**

| Second | Event |
| --- | --- |
| 20,226 to 20,566 | Five runs are lost, of which two are excused |
| 35,756 | The automatic retry runs, three seconds after a link to lander-2 comes up. The rover has been up for 30 seconds |
| 35,768 and 35,870 | Its other two runs each begin within a second of a start |
| 35,927 | The last is lost. The witnesses later give the task up |

[The manual](../../docs/reference.md#failed-runs) puts each of those runs off until the node has been up for an hour, or a day has passed. No planner had given a `retry`.
In both later starts, the first clocks that the rover tells of have no generation and no reading, and it lacks others that it had told of before the crash.

**Read.** `must_put_off` takes the age of a loss from the clock of the start that wrote it down. `age_of` takes a clock that it does not know for an old one, so the day seems to be over.
But a node whose starts last a minute may not have stored that clock. This would explain the second and third runs. It does not explain the first, which began after the rover had heard its neighbours' clocks.
Which node gave the retrial was not traced.

A user sees a sound task read `failed` after one long storm, and must `retry` it. Nothing is lost, and no answer is wrong.

**Fixed in 0.8.0.** A wait none of whose clocks is known counts as young, and is timed from then. To count each unknown clock as young would let old, forgotten ones put the task off for ever.
A round that is spent like this also [no longer counts](task-given-up-beside-saved-result.md), since its node crashes without the task too.

**Test.** `so_does_one_whose_starts_leave_no_clock_behind` in crates/core/tests/nodes/failures.rs failed before. It takes the clocks off the disk, which 24 staged storms had never brought about.
The seed itself had shifted, so its first run was not traced.

## Both rounds of runs are lost

```sh
corvid swarm --seeds 2045060339 --trace rover-3
corvid swarm --seeds 2335060032 --trace rover-3
```

Both are [a correct task that fails](lost-task-reads-failed-and-then-finishes.md#what-no-fix-can-end), until a `retry`. Eight runs end in a crash of rover-3, and the witnesses give the task up. **Seen:**

- **2045060339.** Only rover-3 may run `first/2/2/2/3`. Each run of the retrial rightly waits until the rover has been up for an hour. A new storm then ends it, after 382, 753 and 1,131 seconds.
- **2335060032.** `set/free/2/3` has `verify` and two hosts. Lander-1 gave a wrong result under a fault, which is rightly not accepted. On rover-3 a run takes 3,160 seconds, against an estimate of 450, and the rover restarts every two hours or sooner.
  The rover itself stops two more runs, each after about 2,950 seconds. Why was not traced.

In the second, a run does finish at 179,380 s. It stores the outputs `cloud` and `preview`, but not `table`, which has all the lost runs on its record and no attempt left. So one output fails though a whole run made it, which [is fixed](lost-task-reads-failed-and-then-finishes.md#one-output-failed-though-a-whole-run-made-it).

## A result rests on five runs that differ

```sh
corvid swarm --seeds 2545060051 --trace rover-1,rover-2,lander-1,lander-2
```

The check says that `top/1` "was not delivered to rover-1", which refuses it as built on a flagged input. **Seen:**

- Five nodes each give `first/1/1/1/2` other bytes, four of them under a `wrong-results` fault. Neither rover-1 nor lander-1 ever tells of its acceptance, or of that of `gather/1/1/1`, which reads it and has four differing results.
- The only result of `top/1` is unsure, and built on a gather that rover-1 made under such a fault. Its kind is flaky, and three other nodes' runs fail on provisional inputs.
- Every node says that it waits for the verdict on the gather. A second model, which traced the seed by itself, found that `first/1/1/1/2` and the two other gathers read `failed`.

**Read.** No more runs are asked for once five nodes' results differ, so that verdict never comes. A task that has failed three times on provisional inputs runs again only on final ones. Both rules are meant, and the refusal keeps wrong bytes from a reader.
`holds_only_unconfirmed` does not excuse such a result while some host has yet to finish the task. It does not allow for a task that has no attempt left.

A user must `redo` the task whose runs differ. Nothing is lost, and no answer is wrong. `status` counts such a reader as stuck, so `wait` ends, and `why` names the failed input.
`a_result_that_is_built_on_five_differing_runs_is_stuck` in crates/core/tests/nodes/dead_ends.rs stages it, and needed no change of the product. So the fault is the check's, which is unchanged.

# What the outlook could know, and did not say

A model that played a planner on real nodes read "1 of 1 on time" for tasks that could not be. The model of
[the outlook](outlook.md) knew one node for each task, its holder, and took slots to be all that a run needs.

| Case | Cause | Rule now |
| --- | --- | --- |
| A gather's source is cut off past the deadline | Inputs had no place | Each source is asked about as a result of no size that must get home. In each future, the task fares no better than the worst |
| No pass carries the plan from Earth | Work that needs no input was sold at the centre, whether that had heard of it or not | The plan's bytes are walked through the forecast to the first node with slots. Work begins then |
| Every shutdown restarts the run | Only stated sleep was counted | The clocks that time leases already tell how long each start lasted |
| Tasks tied to a rover with `slot_hours` | Their ceiling was slots times time, and the sol's budget counted as unspent | Both use what is left, which a peer's load now tells |

## Options that lost

- **One "worst source" chosen in the core.** The core would need its own model of the forecast and of silences. Asking the
  policy about every source needs none, and names the node by the present rule.
- **A lost run written at each clean shutdown.** Two lost runs make a task run alone, so the outlook would have changed scheduling.

## What it still cannot tell

- A busy holder may already have what a cut-off source gave it. Such tasks are in doubt: in the range, and not in the figure.
- So is a plan whose forecast ends before any pass could carry it.
- Tracing runs on the node's thread, so it stops after a fixed number of names. A gather that was not fully traced may need any rover or
  lander, so it is in doubt as far as the worst of them has no way home. Doubting it always would put that line on every large plan.
  For tasks with few inputs that would let one absent rover put a whole sol in doubt. So the first, the middle and the last of a run are traced, and the run is in doubt for the absent nodes that all three need.
  `many_tasks_that_each_need_one_input_of_an_absent_rover_are_not_expected` failed before. Tasks that the samples miss are still taken to have their inputs, as `known_issue_nor_are_those_among_many_that_need_one` shows.
- A run that is far longer than its `runtime` never ends, so nothing is learned of it.

## Several outputs

An output that rides on another was first given no work, and left in its own lane. Under overload that lane got no slots at
all, so the outlook expected 575 previews and none of their 1,200 clouds. A rider now fares no worse than the output that carries it.

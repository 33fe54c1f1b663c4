# The memory of plans

**The problem.** Every node keeps every plan, and a sol of CSV rows takes 80 MB. The common limit of 384 MiB was checked only at a submission.
Three nodes that each took four such sols while apart had 1,025 MB each once they met, and 1,105 MB at the next start. A standing plan counted one of its eight repeats.
Finished plans counted for two sols more, and cancelled ones with over 100,000 inputs for good, since those were never filed.

**The rule** is in crates/core/src/node/directory/weights.rs, and one function answers for submissions, repeats and peers' plans.

| Plan | Past the limit |
| --- | --- |
| A planner's | It is refused. Against a heavy one, finished heavy plans [count for two sols](../bugs/release-of-finished-sols-fills-memory.md) |
| A repeat | It is made later. A heavy one goes more than a period ahead only while half of the room is free |
| A peer's | It *waits*: the node has its bytes, and acts as if it had not. It deletes no released data meanwhile. [A start keeps to that](../bugs/restart-puts-running-plan-aside.md) |
| One that is finished, long overdue or filed | It dozes, and wakes when a name concerns it. A finished one holds up no repeat or peer's plan |

A dozing table keeps the hashes of its names, since rows need have no part in common. Listings, and the comparison of a new plan with old ones, wake a quarter of the limit at a time.

**Tests** are in crates/core/tests/nodes/definitions/weights.rs, with a limit of 1.2 MB. The three real nodes above now peak at 613 MB, with four plans open and eight waiting. That is one run of a test build.

## Options that lost

| Option | Why |
| --- | --- |
| First come, first served, and nothing more | Built. Three witnesses that were each full of their own plans accepted none, for good. So after an hour a node takes the oldest waiting plan beyond the limit, one at a time. All pick the same |
| Finished plans count for nothing | Built, and undone. One step woke sixteen of them, and a release then killed a node at every start |
| Open plans doze too | Chores and the agenda wake them all in one step, so it bounds nothing |
| Putting an open plan aside for an older one | Some 190 places take it that a known plan stays known |
| Smaller blocks, with shared strings | By arithmetic a row would go from 416 to 324 bytes, so six sols would fit where four do |

## What it costs

- Plans of 64 KiB to 4 MiB now count too, in a limit of 448 MiB.
- Over the limit, two finished tables that are used in turn wake each other out, in about half a second each time.
- A store of 0.7.0 whose open plans pass the limit by over a half runs them in turn, whatever memory its node has.

## What is left

- **Plans that cannot go on keep their room** until they are filed, and a waiting plan holds back all releases. `known_issue_stuck_plans_keep_their_room` is expected to fail. `why` does not name the cause.
- **The trace of withdrawals and flags has all plans in memory,** and so may the search for a revision's readers. `known_issue_a_withdrawal_wakes_every_plan` is expected to fail. It needs the outlines of filed plans' inputs, which no note has.
- **So has a plan that reads results of many dozing ones,** if they are older or came from several groups. `known_issue_a_gather_wakes_every_plan_that_it_reads` is expected to fail.
- **Four to six sols of CSV rows still fill the limit** for two sols. The next is refused.
- One open plan and one idle one may be awake beyond the limit. If both have the largest size, that passes 1 GB while a third is read.

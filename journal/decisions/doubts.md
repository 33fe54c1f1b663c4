# Which results are in doubt, and who flags them

Testers that are models found nine ways in which a faulty node's result escaped doubt, or a right one was flagged. Homes flagged results that they could not date,
while their keepers could date them and might not flag. Listing, counting, drawing and `--ran-on` each had a test of their own.

## The choice

- **One function answers** older, later or undated: `Lookup::doubt`. It takes a posted time, or the stored stamp, and never one before the plan began.
  Without either, a deadline that was met and never amended proves age, and so does a plan that was filed before the fault.
- **Only a sound node vouches,** by an equal run or a check.
- **A node that stores such a result posts its time:** at once if it is older, and with its print after half an hour if it is not. So an older result stays clean
  after its release, and any node with the inputs can check a later one.
- **A flag cannot be taken back,** and a node that is cut off hears of no check. So a home flags what it can date or knows to be released, and a lander what it stores.
  A lander acts for homes that are rovers. For anything else, a home, lander or archive first hears from every node that is not silent.
- **A node that cannot date a result asks,** since the others may have filed its plan before the fault, and would not look.
- **Doubts follow the ledger.** Each change of a task is looked at, and all are every half hour. Counts, checks and flags come from that one list.
- **What is built on one is in doubt for as long.** The trace that follows flags and withdrawals follows that list too, away from the node's thread. Such a result is only marked, and its input is checked.
  `what_is_built_on_a_result_in_doubt_is_in_doubt_for_as_long` in crates/corvid/tests/planner/bad_nodes.rs failed before.
- **A card says when its record began,** and under which release.

## What else was considered

| Option | Why not |
| --- | --- |
| Doubt by the order of runs | A run's id is a random start and a count for one task, so there is no order |
| Any node that stores a result flags it | A rover that is cut off for 12 hours would flag all that it caches, though a lander has borne it out. So would an archive between two passes |
| Keepers date results and tell nobody | Other nodes then show older results in doubt for good, and a later release gets them flagged |
| A read walks a result's inputs to find one in doubt | A gather has up to a sol of them, and the walk would be on the node's thread |
| Keepers mark a result as older | The fault's beginning moves back as checks find wrong results, so only a time stays true |
| A node that wavers clears its own results | It also clears what a stuck bit spoilt. Without its help, one lander could not check 1,400 results in 12 hours: 981 flags for 39 wrong ones. With posted prints and checks that take the slots, it is at most 44 |
| A check's mark names its node, and is void once that is faulty | The mark has no time, so distrusting a lander would reopen all that it ever bore out. Not built |
| The time of a pardon is written by the operator's node | It would be held against stamps of another clock |

## The test

The audit fails if a right, stored result from before a `distrust` is flagged, and the swarm if a wrong one from after it ends neither flagged nor in doubt.
crates/sim/tests/sim/distrusts.rs plays all 64 sets of an absent home, an output on request, an amended deadline, a release, a second order and a slow clock.
Before the change, 60 of them failed, with the merge of two orders already mended. In most of the simpler ones, older results stayed in doubt on nodes that lacked them.

## Limits

- Where only one node has a result's inputs, and cannot check all in 12 hours, the rest is flagged.
- Tasks that only a faulty node may run are all flagged, even if it merely wavers and has given each result twice.
- A result that was released before any node that stored it knew of the fault cannot be dated.
- A reader's mark follows the list, so it can come a look later than its input's. After a start, that is once the input's plan has been looked at.
- While any result is in doubt, each change of the list has all doubts traced again for the next question, and wakes the plans that doze, as a flag does.
- A cut-off node with a slow clock can date its results before a `distrust` that it has not heard. `known_issue_a_slow_clock_does_not_date_a_result_before_an_unheard_distrust` is expected to fail.

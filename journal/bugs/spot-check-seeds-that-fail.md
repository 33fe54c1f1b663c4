# Swarm seeds in which spot checks go wrong

**Found by** new swarm seeds on ca5e3d19, after the audit's excuse for a steady kind that is said to vary was narrowed to [the stated limit](../decisions/checks.md#limits).
All but the last are fixed, and the accounts are of the code before that. No excuse was widened. The tests are in crates/sim/tests/sim/checks.rs.

A case stops at its first violation. To see what follows, a scratch build printed the cards and played on. "Wrong" counts accepted results with their dependents.

## A node with a processor of its own hides another's fault

**Seeds,** all traced: 2045060282, 2545060244, 2545060563 and 2545060609.

**Cause.** `variations_of` says that a kind differs by processor once a pair has three contradictions, and either node has no like. That was meant for a program that differs on the odd node.
But the other node's fault gives the same three. In each seed, a sound checker with no like that has slots contradicted only the one faulty node. In 2545060563 it had also borne out 38 of that node's results, and 13 of its like's.

**What a user sees.** "The bytes of kind K differ between processors or thread counts", of a steady program. From then on, no difference between unlike nodes counts.

**Wrong results can stand unflagged.** A node whose runs differ at random still convicts itself, and the warning goes. A stuck bit is never found if only the odd node stores its results,
as with rovers of one make and one lander of another. The written case, of four rovers and a lander, shows that.

| Case | Warning, s | Verdict, s | Wrong | Not flagged | With the patch: verdict, and not flagged |
| --- | --: | --: | --: | --- | --- |
| Stuck bit in 90% of tasks, one processor, 3 sols | none | 6,214 | 1,046 | 0 | the same |
| The same, and the lander has its own | 5,104 | **none** | 1,635 | **1,635** | 6,214, and 0 |
| 2545060609 | 25,437 | 25,668 | 110 | 0 | 25,668, and 0 |
| 2545060244 | 26,987 | 34,605 | 36 | 0 | 31,540, and 0 |
| 2545060563 | 70,968 | 71,670 | 13 | 4, all withdrawn by a planner | 71,583, and 3 |
| 2045060282 | 34,537 | 35,959 | 30 | 7, [as below](#a-node-that-wavers-clears-what-its-stuck-bit-spoilt) | **none** before the case ends, and 11 of 11 |

**Fix.** With the patch that is now applied, the odd node must also differ from a third, unless the other has no like either. With both of its changes, the five seeds of this section and the next pass,
and the 20 earlier tests of checks.rs end as before. Why 2045060282 then has no verdict was not traced.

**Wrong guess.** A first form asked that only of an odd checker. The stuck rover also contradicts the lander's results, so 1,636 stayed unflagged.

**Test.** `a_stuck_bit_is_found_beside_a_lander_with_a_processor_of_its_own`.

## A faulty checker's wavering is put down to a sound node's data

**Seed,** traced: 2345060055.

**Cause.** `unsteady_data` names a kind if a checker wavers more on one node's results than on others, at a luck of 1 in 100. That is asked anew after each check, and takes one node's word.
Rover-3 spoils a fifth of its runs. It wavered on 7 of 13 results of lander-1, and on 1 of 15 of its own. It also contradicted 4 of its own, which are not counted.

**What a user sees.** "The bytes of kind K differ between runs", of a steady program. Checks of that sound node's results no longer count. The warning stood when the case ended.

**Wrong results stand unflagged,** 15 of 17, but not for this cause. Rover-3's only like is unsure, so it was [never blamed](#nodes-whose-runs-are-unsure), and the patch leaves the same 15.

**Fix.** The patch counts a checker's contradictions of itself among its differences elsewhere. That makes this rarer, and does not rule it out.
Asking that a second node wavers on the same results failed `a_rover_that_is_blamed_for_its_data_is_cleared_by_the_next_node_that_has_them`.

**Test.** `a_faulty_checker_s_wavering_is_not_put_down_to_a_sound_node_s_data`, which is the seed.

That test flipped when timing shifted, so the rest [was fixed later](one-checker-names-a-steady-kind.md).

## A node that wavers clears what its stuck bit spoilt

**Seed.** No seed fails for this, since the audit lets a faulty node's results go undetected. It showed when 2045060282 was played on, where rover-2 has both faults.
Of its seven unflagged results, one was wrong and had an equal run. Three had no such run when the case ended, six hours after the verdict, and three were built on wrong inputs.

**Cause,** read from the code and borne out by the test. A faulty node that wavers may check its own results in doubt, and `unvouched_run` takes its equal run as proof. A stuck bit gives the same wrong bytes again.

**What a user sees.** The node is faulty, and nothing is in doubt. **Wrong results stand unflagged:** 6 of 27 in the test, where each fault spoils a fifth.

**Fix.** Only a sound node clears a result. At first that had 981 results flagged for 39 wrong ones, so [prints are posted](../decisions/doubts.md) for other nodes to check.

**Test.** `a_node_that_wavers_does_not_clear_what_its_stuck_bit_spoilt`.

## A process is checked once for each of its outputs

**Seed,** traced in part: 2335060119. Rover-2, which then spoils every run, checked a process with three outputs nine times in two minutes, twice at once at first. The audit allows eight in a sol.
The trace does not say for which purpose each check was drawn, so the seed only matches the cause.

**Cause.** `pick` and `check_some` draw results, and remember them by task. Each output is a task, and each check runs the whole process.
A written case with 300 or 600 processes and a rover that spoils every run breaks the audit's rule with three outputs and with eight, and not with one.

**What a user sees.** Some more checks while a node is in question: 40,260 slot seconds with three outputs, against 39,003 with one. No wrong result stayed unflagged after the verdict in those cases.
Such checks also count as separate evidence. Whether that can blame a sound node was not measured.

**Fix.** Checks are drawn and remembered by process. In seed 2345091039, a pardon of any node also made each node forget which results in doubt it had tried. That is now kept with each result.

**Tests.** `a_process_is_not_checked_once_for_each_of_its_outputs`, and `a_pardon_of_one_node_does_not_have_another_s_results_checked_again` in distrusts.rs.

**Again, in seed 2345160031.** A rover that wavered had deleted the three outputs of a process in doubt, and kept their prints. A check compares with those too, but only stored outputs counted as tried, so each got four runs.
Both now ask `can_check`. `nor_is_one_whose_outputs_are_deleted` failed before.

## A check gives way again and again

**Seed 2045160089.** A rover with one slot and a backlog began one check nine times in two hours. Each time it was stopped after 5 to 11 minutes, which took over half of the slot's time.

**Cause.** A check that has waited in vain for an idle slot takes one from work that seems in no hurry, and gives way if that changes. It then waited the same five minutes, however often that had happened.

**Fix.** It waits four times as long each time, and still takes any idle slot. `a_check_that_keeps_giving_way_leaves_the_slot_to_waiting_work` failed before.
Dropping such a check would spare long tasks all checks, and taking only idle slots would end them on a busy node after one setback.

**Cost.** On a node that is never idle and often has urgent work, an inquiry waits for its slowest check.

## Nodes whose runs are unsure

**A stuck bit on such a node was never found.** It made no checks, so it had no card, and others checked only nodes that had one. Mending that changed nothing, as before.
The cards then showed why: a second node had contradicted nearly all its wrong results, and flagged results were never drawn, so all eight checks agreed. An unsure run that its node has repeated is now drawn, flagged or not.

**Nor was a wavering node whose likes are all unsure,** for lack of controls. An unsure check now counts: as an agreement, or as *unclear* if it differs.
That is held against no node, and counts as a difference among the controls, so it can only make a verdict harder.

**Tests.** `a_stuck_bit_is_found_on_a_node_whose_runs_are_unsure` and `a_node_that_wavers_is_found_though_its_likes_are_all_unsure`. A stuck bit that only unsure nodes can check is still not found.

## Faults on a quarter of like nodes

They passed for a kind that varies. That now takes differences on over half of the like nodes that have checked it. The test is `two_faulty_nodes_of_five_are_found`.

## A sole host with a stuck bit

**Seeds,** both traced: 2045060367 and 2545060401. They are [the known issue](sole-host-with-a-stuck-bit.md), which has its test.

Each task that the audit names has `nodes` of one host, whose bit is stuck for all tasks and whose runs are unsure. In 2545060401, both tasks had two runs with stray bytes, and then two equal ones, which were accepted.
In 2045060367 the audit names five tasks, the most that it puts into words. Each had several unsure runs on lander-2, which flagged it.

**What a user sees.** These wrong results are accepted and flagged. That host's undisturbed results are wrong too, and no other node can check them, so they stand unflagged.

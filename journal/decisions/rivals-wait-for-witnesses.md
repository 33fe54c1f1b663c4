# Split votes on two plans of one file wait for the witnesses

## The problem

After [both rivals were once accepted](../bugs/both-rivals-accepted.md), a new term that found votes for both backed neither until two sweeps had passed.
So one rover that never had a seat could hold a plan up until it was retired. `split_votes_wait_for_no_absent_node_that_had_no_seat` shows that: all five witnesses are in touch, and accepted nothing.

## What no rule can spare

This is for any rule by which one round of votes accepts a result.

Two of five witnesses vote for plan A, and two for B. Each pair sends its votes toward the fifth, and the links fail before any reply. If only A's arrived, the fifth has voted for A, and a node beside it has accepted A. If only B's arrived, the same holds for B.
The four have had the same events in both histories. Whichever plan they back is a second accepted plan in one of them. So they must wait for the fifth.

That holds even if no vote was ever sent toward the fifth. A backup of one voter has its pair's votes. Restored beside the fifth, after the four have met, it gets its plan accepted.
The four cannot know which voter that will be, and one restore is a loss that the promises cover. `either_rival_can_be_accepted_after_all_of_their_voters_have_met` plays both histories.

If the fifth comes back as another start, its disk may be older than that vote, and any absent node may have the acceptance. If it is retired, it cannot say whom it told. Then every node must be heard.

## The rule

The contender with most voters goes on once no other can have been accepted. That is known after two sweeps, unless they passed a retired node by. If it also has the greatest id, it is enough that, in each term that has ended, the other's voters and the unheard seats together lack a majority.

- A seat is heard when its own start has answered a later term. It then votes no more in the old one, and its votes have come before its answer. A member that was away writes such an answer when it learns of the new term.
- A base does not list the terms that it ended. A start that has seen each term proposed before it opened knows them, since a proposal travels with all that it must end.
- A node that stops waiting early may not know every voter, so only the greatest id may win early, and only while it leads. If a lesser plan leads after the sweeps, every signer of the second has seen that lead, and has stopped backing the greatest.

## Options

Of those that lost, only the first was built.

| Option | Why not |
| --- | --- |
| Let the greatest id win after the sweeps too | In 36 scripted histories in which the two nodes that knew of an acceptance were retired, it gave two accepted plans in 30. Most voters gives 22. It is `winner` without the count of voters |
| Keep the old term until the absent witness is back | A destroyed witness would keep its seat for every plan of the panel |
| Store the ended terms in the base | It would outlast restarts, but changes a stored type. A restart often spoils the proof anyway, by ending a seat's start |
| Let one seat choose the plan before the others vote | It ends all ties, but no node knows that a plan has a rival. So every plan's first result would wait for that seat |
| Accept a task in both plans if its bytes are equal | The first acceptance decides for the whole plan, whose later tasks may differ |
| Void the votes, and show by receipts that they never left the group | This page once called that safe. A backup is a way out of the group that no receipt shows |
| Have a majority endorse a plan before any votes for its results | This would end the wait, since a term could then have votes for only one plan. But each plan's first result would need a second round of meetings, and for an urgent plan that is the whole wait |
| The same, but spare the plan that has the versions of the term's proposer | Only plans of a rollout would pay. Terms would have to store versions, and bases the rank of each plan's votes. It is the design to try next |

## Where the wait is still wider than the proof

- **The lesser plan may have a majority.** If the returning witness has voted for it, without knowing enough to decide, that plan could go on. The others wait for sweeps, since all must agree on the winner.
- **A witness that has restarted** has forgotten the ended terms, and votes only after sweeps or an acceptance.
- **In a fleet of over 128 nodes,** answers can get ahead of votes, so only sweeps count.

## Cost

A retired node that may have its disk [is waited for without end](../bugs/both-rivals-accepted.md).

The tests are in crates/core/tests/nodes/standing/rivals.rs.

# Two plans of one file were both accepted, and stopped each other

**Found by** a tester that is a model, on real nodes. Each of two [rivals](repeat-made-twice.md) got two of five votes.
One side met the fifth witness and accepted its plan. The other three opened a new term and accepted theirs. Each side
cancelled the other plan for good, so the remaining tasks never ran.

**Cause.** The new term cannot tell which plan the absent nodes have carried. It chose one, by holding the old term's votes against its own seats.

**Fix.** If a term's base has votes for several rivals, no node backs or counts any of them until one is known to be accepted, or until two
[sweeps](../decisions/sweeps.md) have passed. Every node then knows the new term, so the old votes can carry nothing more, and any acceptance has been heard of.
The plan with most voters goes on. Within a term, only that term's votes decide who gives way.

An earlier fix stays, for fleets in which both are accepted already: the plan with the greatest id then goes on.

**Tests.** `a_new_term_accepts_no_rival_of_what_the_old_one_has` and the two after it, in crates/core/tests/nodes/standing/rivals.rs. All three failed before the fix.

**Cost.** Such plans [wait](../decisions/rivals-wait-for-witnesses.md) for the absent witnesses, and in some cases for every node that is not destroyed. A witness that restarts begins its two sweeps again. `why` names the nodes, and the cure for a retired one.

**Retired nodes.** Sweeps pass them by. So if both nodes that knew of an acceptance were retired, the other plan won if it had more known voters. Counting voters was the first attempt, and spared 8 of 30 scripted histories.
A wrong guess was that it takes two retirements. One is enough if the other node is restored from a backup, which is a loss that the promises cover.

The nodes that remain have the same events whichever plan the retired witness carried, so no choice of theirs is safe. Sweeps now rule a plan out only if every retired node is declared destroyed, which makes it the one loss.
The ended terms' own members can still rule it out. `no_rival_goes_on_if_all_that_know_of_an_acceptance_are_retired` and the test after it try each voter as the second node that knows, and both failed before.
`or_once_the_absent_one_is_retired` asked for the unsafe step, and now gives `retire --destroyed`.

**Open.** A node that was retired long before the plans began blocks them too. Only a wall clock says which came first. A plan would have to store which retirements its submitter knew, and no node could get the plan before those.
`known_issue_a_node_that_was_retired_before_both_plans_holds_neither_up` is expected to fail.

A second model weighed two ways to narrow that, and built neither, since each loosens a rule that no model check covers:

| Option | What it still needs |
| --- | --- |
| The plan names the retirements that its submitter knew | Retirements must travel ahead of headers. A second submitter of the same id, even the retired node, may not have known them |
| After a retirement, one node sweeps, and publishes the latest date of any plan that it then knows. A plan with a later date cannot have reached the retired node | It rests on no clock, and is the one to try. The dates must cover filed plans. A restored node must hear of the retirement before any vote. It does not serve fleets of over 128 nodes |

**The current term.** The same model read that a lesser plan could still win after sweeps that passed retired members of the *open* term by, though those may have carried the greatest, which starts early.
It takes two retirements just after a term has opened, and was not staged. Such members now hold the lesser plan up until their term has ended.

**A term that is in the ledger, but not yet weighed.** A model that read the code suspected that this hold had a gap, and it had. A message is merged whole, and its tasks are acted on before its terms.
In between, the retired members had no seat any more, while the other plan still counted as ruled out from before their term. So the lesser plan got a vote.
A plan is now ruled out only while the open term is the one last weighed. That can only withhold a vote or a count, and both are tried again when the term is weighed and at each round of chores.
Acting on terms first was not chosen, since safety would then rest on an order. Random contacts cast the vote in 1 of 40 seeds, and `a_term_that_ends_frees_no_rival_before_it_is_weighed` scripts it and failed before.
Two acceptances were not staged: the retired members must have carried the other plan, and a majority of the new term must each meet the gap.

**A later hole.** A witness that heard of both plans in one contact took up one before the other, and in that moment voted for it as if it had no rival. Read: it could have counted votes too.
It now backs no plan while the base has votes for another of the same name that it has yet to take up.
A trace of `a_witness_that_returns_with_an_old_disk_does_not_free_the_others` showed the vote, and that test now forbids it.

**Votes that come before their term.** A tester that is a model broke contacts off after random messages, and got two plans accepted in 1 of 800 seeds, without any loss. The rule at fault is also in 0.6.0 (read).
A member of the old term had votes of the next one, but not yet that term. It took them for a majority of its own term, gave its plan up for lost, and voted for the other too. A fifth witness could still carry the first.
Only votes of the member's own term now count there. The tests are in crates/core/tests/nodes/standing/rivals/across_terms.rs, and two of them failed before.

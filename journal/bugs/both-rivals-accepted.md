# Two plans of one file were both accepted, and stopped each other

**Found by** a tester that is a model, on real nodes. Each of two [rivals](repeat-made-twice.md) got two of five votes.
One side met the fifth witness and accepted its plan. The other three opened a new term and accepted theirs. Each side
cancelled the other plan for good, so the remaining tasks never ran.

**Cause.** The new term cannot tell which plan the absent nodes have carried. It chose one, by holding the old term's votes against its own seats.

**Fix.** If a term's base has votes for several rivals, no node backs or counts any of them until one is known to be accepted, or until two
[sweeps](../decisions/sweeps.md) have passed. Every node then knows the new term, so the old votes can carry nothing more, and any acceptance has been heard of.
The plan with the greatest id goes on. Within a term, only that term's votes decide who gives way.

An earlier fix stays, for fleets in which both are accepted already: the plan with the greatest id then goes on.

**Tests.** `a_new_term_accepts_no_rival_of_what_the_old_one_has` and the two after it, in crates/core/tests/nodes/standing/rivals.rs. All three failed before the fix.

**Cost.** Such plans [wait](../decisions/rivals-wait-for-witnesses.md) for the absent witnesses, and in some cases for every node that is not retired. A witness that restarts begins its two sweeps again. `why` does not name this wait.

**What it leaves.** Argued, and not run: the only node that knows of an acceptance may lose its disk, or be retired, before the sweeps. The other plan can then win, if it has the greater id.
The nodes that remain cannot tell this from a history in which neither was accepted, as in [K9](k9-split-votes.md), so the only other choice is to accept neither for good.

**A later hole.** A witness that heard of both plans in one contact took up one before the other, and in that moment voted for it as if it had no rival. Read: it could have counted votes too.
It now backs no plan while the base has votes for another of the same name that it has yet to take up.
A trace of `a_witness_that_returns_with_an_old_disk_does_not_free_the_others` showed the vote, and that test now forbids it.

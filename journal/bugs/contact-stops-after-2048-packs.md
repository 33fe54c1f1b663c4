# A contact stopped after 2,048 packs

**How it showed.** A tester that is a model put 6,000 urgent frames on a rover, each in a pack of its own. A contact carried 2,048 and then idled for ten minutes. A repair stalled likewise.
In a larger run, a rover with steady links still had 11,634 frames unsaved when it was lost.

**Cause.** `SendQueue::enqueue` dropped what did not fit in one offer, and only the next chores looked again.

**Fix.** The rest waits by rank, and the next offer goes when few packs in line are ahead of it. The size of an offer is now among the `SizeLimits`, so the swarm shrinks it.

**Test.** `a_short_contact_carries_more_unsaved_packs_than_one_offer_names` in crates/sim/tests/sim/offers.rs got 2,048 of 4,500 before. [The script](../../tests/bugs/contact-stops-after-2048-packs/README) and its control pass.

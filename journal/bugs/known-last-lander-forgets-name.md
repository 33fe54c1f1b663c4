# A released name was forgotten with the last lander's disk

**Found by** a model, in [a swarm seed](seeds-that-stall.md#the-last-lander-alone-remembers-its-own-names), and shown on real nodes by a tester that is a model. Other bytes were taken under the name, and served without a flag.

**Cause.** Beside the last lander, the second copy of a released pack's page was its maker's. There was none if that maker was the lander itself. The same held if the maker was the lost lander, or a rover that had gone.

**Fix.** The second scribe is the maker if that is a rover which is not gone, and otherwise the first such rover.

**Cost.** That rover keeps those pages for good, and they cross at [the usual rate](../decisions/pages-are-copied-back.md). A fleet with two landers or archives pays nothing.

**Tests.** [The script](../../tests/bugs/known-last-lander-forgets-name/README), and `so_they_do_if_their_maker_is_the_last_lander_or_is_lost_too`, which has all three makers. It failed before, at the first.

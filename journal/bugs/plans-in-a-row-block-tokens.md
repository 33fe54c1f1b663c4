# Plans that came one after the other held up known tokens

**Found by** a tester that is a model, on real nodes, with [this script](../../tests/bugs/plans-in-a-row-block-tokens/README). Behind 180 plans of under 32 kB, a cancel had not crossed a link of 250 kbit/s after 80 s.

**Cause.** Each push could carry 32 kB of definitions unasked, and neither those nor headers counted towards the [window](../decisions/bulk-is-paced.md).

**Fix.** They count, with the tokens that come with a header. While three pings are unanswered, they wait in a queue that goes before other bulk.

**Test.** `known_tokens_overtake_new_plans_that_come_during_a_contact` failed before.

**Wrong guess.** The first fix counted only the plans whose headers were in the push, and only definitions of up to 4 kB. A node that has pulled a definition passes it on with no header.

**Cost.** New plans move at most 480 kB a round trip.

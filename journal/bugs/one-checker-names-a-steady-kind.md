# One faulty checker gets a steady kind said to vary

**Found by** a test that pins swarm seed 2345060055, and that failed again whenever timing shifted. [Its first fix](spot-check-seeds-that-fail.md#a-faulty-checkers-wavering-is-put-down-to-a-sound-nodes-data) had only made the cause rarer.

**Cause.** A kind was said to vary on one node's data once a checker wavered more there than elsewhere, at a luck of 1 in 100. That is asked for each maker, and again after each check.
So a checker that wavers alike on all results gets there far more often. A user saw a false warning, and no node's checks of that maker counted.

**Fix.** That finding did two jobs. At 1 in 100 it still keeps that wavering from counting against that checker, which must come before a verdict could.
But it names the kind only if a second node has wavered on the same maker's results, or the luck is as small as for a verdict. Until then the checks go on, and others' still count.

**Test.** `one_checker_names_a_kind_only_if_its_wavering_follows_the_data_beyond_doubt` plays 200 histories of 80 checks on a card, so no timing bears on it.

| The checker wavers | Histories that name the kind, before | After |
| --- | --: | --: |
| In 20% of all checks | 11 | 0 |
| In 35% | 22 | 0 |
| In 60% | 11 | 0 |
| Always on one maker's results, and never elsewhere | not run | 200 |

**Cost.** A kind that does vary on one node's data is named a few checks later, if only one node has seen it.

**Left.** A pardon clears the maker's card, and with it the word of the second node. So for a maker that was ever pardoned, 1 in 100 is still enough. Asking for a second node without that exception had been tried, and failed the test of such a pardon.

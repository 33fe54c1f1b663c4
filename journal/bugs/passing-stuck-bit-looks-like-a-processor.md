# A stuck bit that passed was taken for a kind that varies by processor

**Found by** a model, in [swarm seed 2345120004](../runs/seeds-of-0.8.0.md#a-stuck-bit-that-passes-looks-like-a-processor). Checks across processors then counted for nothing.

**Cause.** A node that contradicted two unlike nodes and bore out its likes showed that the kind sorts by processor, though it did the one while faulty and the other afterwards.

**Fix.** Only those agreements with likes count that a contradiction of another node has followed. A fault would have to pass and come back.
A tally without differences had no use for its count of `calm` checks, so that holds the order, and no format changes.

**Wrong guesses.** At first any contradiction served, and the test still failed. Once the bit had passed, the lander contradicted its own wrong results, 19 times.
A checker that lacked only that contradiction also checked the unlike nodes again, up to 200 times each. No test needed that, so it went.

**Cost.** A kind that does vary is named only at the next contradiction, if its checker met its like late or has a card of 0.7.0. That may take a routine check.

**Tests.** `a_stuck_bit_that_passes_is_not_taken_for_a_kind_that_varies_by_processor` failed before. `a_kind_that_does_vary_so_is_named_though_the_like_comes_late` guards the other side.

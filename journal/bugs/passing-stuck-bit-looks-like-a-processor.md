# A stuck bit that passed was taken for a kind that varies by processor

**Found by** a model, in [swarm seed 2345120004](../runs/seeds-of-0.8.0.md#a-stuck-bit-that-passes-looks-like-a-processor). Checks across processors then counted for nothing.

**Cause.** A node that contradicted two unlike nodes and bore out its likes showed that the kind sorts by processor, though it did the one while faulty and the other afterwards.

**Fix.** Only those agreements with likes count that a contradiction of another node has followed. A fault would have to pass and come back. A checker that lacks only that contradiction checks the unlike nodes again,
until one differs or 200 agree. A tally without differences had no use for its count of `calm` checks, so that holds the order, and no format changes.

**A wrong guess.** At first any contradiction served, and the test still failed. Once the bit had passed, the lander contradicted its own wrong results, 19 times.

**Cost.** After such a fault, up to 200 more checks of each node that it contradicted. A card of 0.7.0 names such a kind again only after its node's next contradiction.

**Tests.** `a_stuck_bit_that_passes_is_not_taken_for_a_kind_that_varies_by_processor` failed before. `a_kind_that_does_vary_so_is_named_though_the_like_comes_late` guards the other side.

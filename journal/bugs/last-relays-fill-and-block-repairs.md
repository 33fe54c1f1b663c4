# With no lander left, full relays kept repairs from crossing

A tester that is a model saw it on real nodes, and left it as a lead. In the simulator, seeds 29 and 87 of a test of random trees showed it: a saved dataset stayed on one disk, two hops from nearly empty rovers.

**Cause.** Once the last lander is retired, tokens come to rest on the relays. A pack at rest is offered to nobody, so a relay that had filled never made room again.

**Fix.** Such a relay counts as crowded out while under a quarter of its disk is open to repairs. It then offers its packs, and the policy's usual rules move them.

**Wrong guess.** That the policy needed a rule for handing tokens down to rovers. I built one. Both seeds were repaired as well without it, and with it seeds 168 and 208 fell short.

**Test.** `saved_data_ends_on_two_disks_though_the_last_lander_is_retired`. Both seeds failed before, and seeds 0 to 260 pass.

**Cost.** Such a relay keeps up to 256 more packs in memory. In about a quarter of the seeds, with or without this fix, packs still crossed links 60 hours after the last loss. That was not traced.

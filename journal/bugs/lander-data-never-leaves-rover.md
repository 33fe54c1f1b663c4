# The second copy of a lander's data stayed on a rover

Found by a tester, a model that attacked power cuts, large fleets and clients.

**How it showed.** On a chain of lander, rover, rover, lander, data that was put on a lander kept the nearest rover as its second keeper for good. So no release could delete it.

**Cause.** A rover passes a stuck pack to another only if it meets no lander. This one met a lander, but the one that had the pack.

**Fix.** A neighbour that keeps the pack already, and meets none of its own role, is no way up. Leaving out every neighbour that keeps it, as the tester suggested, would have rovers relay what two landers
are about to exchange themselves.

**Cost.** Such packs cross the rovers, after the usual two hours at each.

**Test.** `keeping::data_that_is_put_on_a_lander_crosses_rovers_to_the_other`.

# Repeated puts filled a rover in a long cut

**How it showed.** A tester that is a model tried to break [the room for repeats](restarted-follower-crowds-out-new-frames.md). In a cut longer than the `silence`, a follower put 60 drained frames again, and the rover then refused 15 of 16 new ones.

**Cause.** A pack whose keepers are both gone is not spare, so it was renewed with no look at the room. But raw data may still take its place, and after the renewal it may not.

**Fix.** Such a repeat is refused if it would leave raw data less than the reserve.

**Test.** [The script](../../tests/bugs/repeats-fill-rover-in-long-cut/README), which CI runs. It failed before.

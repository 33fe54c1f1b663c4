# K11: duplicates that are never compared once the home is destroyed

**Found by** reading. The manual stated it, and a model that [read the manual's limits](limits-of-the-manual.md) showed it on real nodes, as mismatch-unflagged-after-lost-home.

**How it showed.** In a fleet of eight rovers, an accepted result was released and its home destroyed. A differing run then reached the new home, and was not flagged.

**Cause.** The keeper that was left had a fingerprint, but only on its own disk, and the late run was never sent there.

**Fix.** The ledger can carry a few fingerprints (`ledger/posts`). A node that waits for an accepted result whose name is released *asks*, and any node that has the bytes or the fingerprint
answers. That serves a duplicate, work that was built on one, and another plan's result of the name alike. A run that is itself released before it was judged has its own fingerprint posted.
A rover that has abridged the task still finds its fingerprint.

**Test.** `a_home_that_has_lost_its_disk_has_a_duplicate_compared_with_a_released_result` in crates/core/tests/nodes/names/released.rs.

**Wrong guess.** It was first tried without a release, in eight ways, and all ended flagged: the accepted bytes then travel to the new home.

**Cost.** A new kind of shard in disk format 1.5 and wire version 5. An entry takes up to 26 bytes, and stays on every node. The flag comes up to ten minutes and a round trip later.

**What is left.** A plan with no home left waits for a takeover before its duplicates are compared.

# In a fleet of over 128 nodes, a release missed distant data

**Found by** a tester that is a model, on real nodes. [Its script](../../tests/bugs/large-fleet-release-misses-far-data/README) shows it.

**How it showed.** Three releases on the first of six landers in a row left the data of the last two in place.

**Cause.** A release covers the packs whose copy tokens its node has, and a lander takes none from outside its region.

**Fix.** Every three hours, a lander or archive of a large fleet writes which packs are saved of each start that it keeps a pack of. That small shard reaches every lander and archive, and a release covers what it names.
It also says when all of them are gone, so that releases stop naming the start. A rover that is given a release begins to ferry, so its next release covers distant data too.

**The options that lost.** A bound by time would let a wrong clock release data that was put later. Sending the tokens of uncovered packs to every lander would undo the regions, and would never help a prefix that is released only once.

**Tests.** Both in crates/sim/tests/sim/basins/releases.rs failed before.

**Cost.** A new kind of shard in disk format 1.7 and wire version 7. Each lander and archive of a large fleet keeps one for each start that made a pack, and a release names the starts of the whole fleet, as it does in a small one.
A rover that was given a release takes what a ferrying one does, until it restarts. A release misses distant data of the last three hours, and on a rover the first misses all of it.

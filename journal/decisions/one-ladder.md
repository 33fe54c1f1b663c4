# One ladder makes room

**The problem.** `evict_for`, `trim` and `clear_file_system` each had their own order, and stowed cache went only if an estimate said so. Testers that are models
showed that released and pinned data went before third copies, and that results and repeated puts took a rover's room for raw data.

## The ladder

crates/core/src/node/storage/ladder.rs lists the rungs, and every request for room climbs them up to its tenant's top. An estimate may refuse a request early, but skips no rung.

| Option | Verdict |
| --- | --- |
| Mend the estimates | Each bug was another thing that they counted as free. Not built |
| All cache before released data | A lander that is full of released data could carry only one result at a time, as [the sweeps' page](sweeps.md) says. Not built |
| **All idle cache first, and awaited cache down to a sixteenth** | Chosen. A copy is awaited if a node wants it, it has yet to reach a home, or a client has fetched it and not read it |

The drills ran with 12 rovers on seeds 101 and 102, once each, before and after. The later build had other changes too. The storm gave the same table:
two copies of each map were left, and none of 984 frames was refused. The first twelve cells of the cache drill were compared, and moved by under one point, either way.

## Repeats

A repeated put holds bytes until its keepers confirm it: in a standby, or in the cached pack that it renews.

| Option | Verdict |
| --- | --- |
| Delete an unconfirmed standby for raw data | The put was confirmed, and an unheard release may have taken the keepers' copies. It could lose data |
| Close a standby as soon as a keeper is slow | With Earth as a keeper, each pass of a timer would store the folder again |
| Skip what is saved, in the client | The put would not outlive an unheard release |
| **Refuse a repeat that would reach into the reserve** | Chosen. The file still exists, and two nodes have stored it |

A rover's reserve can be nearly its whole disk. So the repeats of one pack at a time may borrow it while a lander or archive is in session.
A standby closes if a node asks for it while no keeper is in session, or if half the reserve has been gone for ten minutes in contact. The wait lets keepers in reach free it at no cost.

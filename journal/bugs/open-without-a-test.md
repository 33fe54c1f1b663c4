# Open faults that have no test

Testers and developers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| A group that has a plan's definition, but never got its tokens, runs none of it while every node that knows them stays away | Seed 3002000035, and by their messages 3001100445, 3001100460 and 3001100520 |
| A node kept under 1 MB on its disk after everything had been released. It may be a partial transfer | Seen twice |
| A cut exchange [can still jam short contacts](cut-contact-relists-all-for-good.md) if more than 16,000 shards would have to be listed again | Read |
| A rover [ran a repeat an hour early](wrong-wall-runs-repeats-early.md) while its wall clock was a day slow and a lander's a day fast. It was not traced | Seen once |
| `wait` [goes on](../decisions/saying-that-raw-data-is-lost.md) for a task whose raw input went with a destroyed node. `why` says that it may be lost | Read |
| A peer's `why` said that a task was running, some seconds after its holder's slot-hours had stopped it | Seen once |
| `--latest` misses a [replaced input](../decisions/revisions.md#what-a-model-found-in-testing) that is more than 8 plans upstream | Read |
| A `NaN` in any field of a [finding](../decisions/gates.md), as Python writes it, fails the task as not JSON | Seen |
| `status` records a task as cancelled by its author even if it was accepted already, so that the order changed nothing | Seen |
| Each run looks at every file of its [bundle](../decisions/bundles.md). With 15,000 files, 100 tiny tasks took 4 to 6 s in a debug build, and 0.6 s without that | Seen |
| In a fleet with letters, a panel has no sound term after the calm. It was not traced | Seeds 3001100003, 3001100542 and 3001100614 |
| A rover that is cut off just after it gets its tokens can lack their shared input. The demo fetches its library first for that reason | Seen |
| A name that was put twice with different bytes reads as sound on a rover, in a fleet with letters. It was not traced | Seed 3002000177 |
| A pinned dataset does not reach its lander, in a fleet with relays. It was not traced | Seed 3002000149 |
| A case with relays did not end in ten minutes | Seed 3002000139 |

# A pin that survives only in a letter stopped no sweep

The model check of [sweeps](../decisions/sweeps.md) found it. A node takes a pin, posts it, and loses its disk. Its next start signs both sweeps, the data goes, and then the letter comes.

**What no system could avoid.** Take two histories that differ only in whether the lost disk had posted a pin. Until the letter comes, every node has the same state in both, and a carrier may hold it up for any time.
A keeper that ever deletes in the one deletes in the other.

**Fix of the rest.** A node that has correspondents, and learns that it has lost its disk, passes other nodes' sweeps on unsigned for one `silence` of running time, over any restarts. It learns that from `keys/sent` beside an empty store,
from any earlier start that a peer tells an empty store of, or from a reading of its clock that is over an hour later than its disk knows. Its own sweeps are not held up, so neither is its own seal.

**Tests.** `a_pin_that_survives_only_in_a_letter_stops_a_release` was an expected failure. It now covers a wipe and a restore, each with and without a further restart, and checks that unpinned data still goes.

**A recent backup.** To every other node, the restore of a backup that is under an hour old looks like a restart. But `keys/sent` is not restored. So a node lists there the number of its last pin or retry when it posts a letter.
A start whose store has a lower number knows of the loss. `so_does_one_after_a_restore_that_no_other_node_can_tell_from_a_restart` was an expected failure. It costs 32 bytes for each letter that follows a new hold.
Waiting after every start was weighed: a node that is off each night would then never sign.

**What is left.** A letter that is later than the `silence`, and a recent snapshot that takes `keys/` back too, both by the argument above. Plans were not covered until they were [numbered as holds](../decisions/a-backlog-is-sifted.md) too. `so_does_a_plan_after_such_a_restore` was an expected failure.

**Cost.** For 48 hours after such a loss, by default, no other node's sweep ends. Released data then goes only for room, and a seal after a second loss, or the finding that a name is lost, waits that long.

# Four excuses of the checks: two go, and two stay

| Excuse | Now |
| --- | --- |
| The swarm passed over every `verify` task with fewer than two hosts left | It must be accepted if two nodes' saved runs agree, or one run is saved and the last host has yet to run it. Otherwise no second node can ever confirm it |
| The swarm passed over a dead end on a node that was later found at fault | Gone, since failure is voted on |
| The audit lets a node call a result readable that has rotted unseen, also when a rollback brought the rot back | Stays |
| The history check counts records toward the 90% at which a pinned copy may go | Stays |

**Rot.** Take a restored disk with a flipped bit, and a sound restored disk on which that bit flips just after the node last read it. The node has seen the same
in both until it reads again, so no node can keep its word in the second. It could tell them apart only by reading each result before it announces it after every start.
That would mend the first and not the second, so the promise could be no stronger. What counts is kept and checked: a read verifies the hash, a rotten
copy counts as no copy, and the excuse ends when the node drops the pack.

**Records.** `storage` covers packs and records alike, and records cannot be deleted. A disk with 20% records and 79% data that has no other keeper but for one
pinned copy must drop that copy or pass its size. So a check on data alone reports a node that has no other choice. The excuse also needs every
other spare copy to be gone. The figure of 90% is loose by what a node keeps free and one large item, since the poll comes after the drop. It was not tightened.

# K5: a node says that a result is readable without its bytes

**Found by** the swarm, seeds 61039809 and 62008369 at a728b13.

**How it showed.** Seconds after a rollback, a node announced results that the audit said it did not have.

**Cause.** The audit was wrong. In both seeds the disk rots, is copied while the rot is unseen, is repaired, and is then rolled back to the copy: in the first at
138,299 s, 146,635 s and 186,218 s. The audit allows that a node cannot know of rot before it reads the bytes. But it forgot all rot when a disk was replaced, and was
told only of the new disk's sound packs. So bytes that were there and rotten counted as absent.

**Fix.** The simulator tells the audit which packs of a restored disk are rotten (`RottenAlready`). They get the one excuse that any unseen rot has, until the node
drops them, and count as no copy for any promise. With this change alone, a728b13 passes both seeds.

**Why not change the node?** It would have to read every result before it announces it, and the bytes could still rot a moment later. A read checks the hash, so no
client gets them.

**Tests.** `a_rollback_may_bring_back_a_result_that_has_rotted_unseen` in crates/sim/tests/sim/homes.rs, and
`only_rot_that_a_node_has_yet_to_find_excuses_its_word_that_a_result_is_readable` in crates/audit/tests/excuses.rs, which also shows that the excuse ends.

**What is left.** A rehearsal on real processes does not give this evidence, so it would still raise the false alarm. The alarm of `check-history` on a rotted
lander (seed 7131 at 071ad9c) was not traced.

**Cost.** None.

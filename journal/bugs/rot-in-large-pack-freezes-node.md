# Rot in a large pack froze the node

**Found by** a tester that is a model, with [a script](../../tests/bugs/rot-in-large-pack-freezes-node/README).

**How it showed.** After one flipped bit in 1.6 GB on a disk of 20 MB/s, the node answered nobody for 85 s.

**Cause.** The node's thread read the whole pack again before giving it up. It also copied there, to mend an unreadable item or to save its neighbours.

**Fix.** The thread does the first 4 MiB of each of those passes, and the rest runs beside it. If the pack was mended or replaced meanwhile, it is read again. [The design](../decisions/passes-over-large-items.md) has the rest.

**What the fix nearly broke.** A repeated put that finds its stored copy rotten took it that the ruling came before its next turn. It would now have mended a pack that was about to go, and been refused. So it waits for the ruling.

**Tests.** `tokens_cross_while_a_rotten_pack_is_read_again` and `a_put_replaces_a_large_copy_that_has_rotted`, in crates/corvid/tests/stuck_sync/large_items.rs.

**Cost.** The node still counts the rotten copy during that reading, and peers can now hear it say so. No read gives the wrong bytes out whole.

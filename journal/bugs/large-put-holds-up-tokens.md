# A large put held up tokens

**Found by** a tester that is a model, with [a script](../../tests/bugs/large-put-holds-up-tokens/README).

**How it showed.** During a put of 1.2 GB to a disk of 10 MB/s, a cancel took up to 63 s to reach a linked rover.

**Cause.** `Stager` synced once, at the end, and commits queued behind all those bytes. Outputs and copies used it too. A pack from letters was also synced once, and no letter was read while it was copied.

**Fix.** `Stager` syncs every 4 MiB, and a put lets a slow commit go first. Letters' packs are copied and synced in such steps, beside the spool's other work. [The design](../decisions/passes-over-large-items.md) has the rest.

**Tests.** `a_large_put_is_synced_in_steps` and `a_large_output_is_synced_in_steps`, in crates/corvid/tests/stuck_sync/large_items.rs.

**Cost.** A large put or output waits for a sync every 4 MiB, and takes no bytes meanwhile.

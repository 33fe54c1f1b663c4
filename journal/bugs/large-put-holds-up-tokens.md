# A large put held up tokens

**Found by** a tester that is a model, with [a script](../../tests/bugs/large-put-holds-up-tokens/README).

**How it showed.** During a put of 1.2 GB to a disk of 10 MB/s, a cancel took up to 63 s to reach a linked rover.

**Cause.** `Stager` synced once, at the end, and commits queued behind all those bytes. Outputs and copies used it too. A pack from letters was also synced once, and no letter was read while it was copied.

**Fix.** `Stager` syncs every 4 MiB, and a put lets a slow commit go first. Letters' packs are copied and synced in such steps, beside the spool's other work. [The design](../decisions/passes-over-large-items.md) has the rest.

**Tests.** `a_large_put_is_synced_in_steps` and `a_large_output_is_synced_in_steps`, in crates/corvid/tests/stuck_sync/large_items.rs.

The slowest cancel now takes 0.7 s. It takes 2.4 s beside 40 puts of 15 MB at once, and 1.6 s beside a synthetic output of 600 MB.

**Cost.** At first a put waited for each sync, and 800 MB took 3.7 to 3.8 s where they had taken 2.0 to 2.5. Now one step syncs while the next arrives, and they take 1.8 to 2.1 s against 1.5 to 2.0.
Those are three alternating runs each, on a busy machine. An output still waits for each of its syncs, which was not timed.

# A resumed pack blocked the next contact

**Found by** a tester that is a model, with [a script](../../tests/bugs/resumed-pack-blocks-next-contact/README).

**How it showed.** A link dropped for a moment after the last byte of a resumed 1.6 GB. Nothing crossed the next one for 76 s.

**Cause.** A session ended only when its packs had been synced and read back, and the next session with that peer waited for it.

**Fix.** The checks outlive their sessions (crates/daemon/src/transfer/arrivals.rs). A new fetch of the pack joins the check that is under way. The node may drop the pack once its session is over,
so its own thread asks whether the bytes are still the pack's before it takes it for whole. [The design](../decisions/passes-over-large-items.md) has the rest.

**Test.** `contacts_go_on_while_a_resumed_pack_is_read_back`, in crates/corvid/tests/stuck_sync/large_items.rs.

**Cost.** Between contacts, a pack that is being read back can lose its room as any partial pack can.

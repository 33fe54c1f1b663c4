# second-copy-waits-after-a-full-moment (open)

**Found by** a tester that is a model.

**How it shows.** A receiver is full for 2 seconds, and gets its copy about 15 minutes later, though the link stays up. The copy does arrive.

**Cause.** The courier remembers a `NoRoom` until the sender's chores, which an idle node does every ten minutes. The first round after a
contact begins passes it over.

**Why it is open.** No fix was built. The sender could try again when a status tells of room. But a peer can tell of room for guests
and still refuse cache, so the tries need a bound, and that changes hauling in every full fleet.

**Test.** `a_pack_is_offered_again_soon_after_a_full_peer_has_room` in crates/core/tests/nodes/known_issues.rs, expected to fail.

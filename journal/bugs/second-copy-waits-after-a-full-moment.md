# A second copy waited after its receiver was full for a moment

**Found by** a tester that is a model.

**How it showed.** A receiver was full for 2 seconds, and got its copy about 15 minutes later, though the link stayed up.

**Cause.** The courier remembered a `NoRoom` until the sender's chores, which an idle node does every ten minutes. The first round after a
contact begins passes it over. The same happened with no refusal: a pack that was passed over because the peer said that it was full
was not looked at again when it told of room.

**Fix.** The courier starts over when a status tells of room for a refused pack, or of more than twice the least room told of since it last did.
A peer can tell of room and still refuse, so the pause between such tries doubles, from a second to 20 minutes. Room that grows by less
still waits for the chores.

**Test.** `a_pack_is_offered_again_soon_after_a_full_peer_has_room` and `a_pack_is_offered_soon_after_a_peer_that_said_it_was_full_has_room`
in `core/tests/nodes/packs.rs`. Both failed before. The case was not run again on real nodes.

**Cost.** A peer that tells of room and always refuses is tried 16 more times in the first two hours of a contact, and three times an hour after that.

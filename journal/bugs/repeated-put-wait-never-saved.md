# repeated-put-wait-never-saved

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [put-after-unheard-release](put-after-unheard-release.md), which caused it.

**How it showed.** A script repeated `put --wait --timeout 2s` on a link that needed 6 s. Each try stored another copy, the newest spoke for the name, and the loop never ended. One file of 1.5 MB took 27 MB, and the rover refused new data.

**Cause.** A put was stored anew if any peer had *heard* of its pack, since that peer could have released it.

**Fix.** Another node's release now covers only packs that it knows to be saved. So a repeat stores nothing while its pack is unsaved and no link has ended, which could have hidden an acknowledgment.
After a cut it stores a second copy. While both are unsaved, a third put is refused as `full`.

**Options that lost.** Taking the third put for done. A test showed that it is then lost if both copies were stored just before a cut, and released during it. Noting "put again" in the pack's tokens: a keeper that marks the
pack as released overrides the note, so the rover needs a record of its own too, and it cannot tell an earlier release from a later one. Renaming the pack: its transfer starts over.

**Tests.** crates/core/tests/nodes/puts.rs. The first two failed before. The next two guard against the simple cure, and passed before.

**Cost.** Data that has yet to be saved outlives a release that is given on another node, as unheard data does. A repeated put can be refused, though its bytes are on the node.

## A repeat while the acknowledgment is on its way

**How it showed.** A link that had died but not yet timed out still counted as up. A repeat in those seconds was lost, if the peer had just stored the pack and a release was given there.
A live link has the same window, for as long as its delay.

**Fix.** While a peer is fetching the first pack, a repeat is stored in a *standby* (`storage/standby`): an open pack that is not closed for a flush. The peer is asked for the first pack's tokens.
If that was still unsaved after the put, the standby is deleted. Otherwise, or if a link ends or the node restarts, it is an ordinary second copy. So a lost message costs room, and never data.

**Options that lost.** Storing anew once the last byte has been sent: seconds of a transfer lie in the sockets, so the loop above would again never end. Holding the put's answer until the peer has spoken:
a dead link would stall the instrument.

**Tests.** `a_put_outlives_a_release_while_a_dead_link_has_yet_to_time_out` was the expected failure. The four after it try a live link, a restart, the end of the loop, and a release on the rover.

**Cost.** Two small messages in wire version 5. Such a repeat needs room for a second copy for one round trip, and is refused as `full` without it. A loop whose timeout is shorter than the round trip does not end,
and cannot: no node can tell sooner whether a release came before the put.

[Renewals](../decisions/renewing-a-put.md) have since replaced this fix.

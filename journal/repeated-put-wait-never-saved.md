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

**What is left.** A link that has died but not yet timed out still counts as up. A repeat in those seconds is lost, if the peer had just stored the pack and a release is given there in the same seconds.

# A put keeps its id

**The problem.** A release covers packs by id, and an item gets a new pack in three ways: a start renames an open pack, rot has it moved out, or a late pin has it rescued. Each time it escaped its release
([restore](../bugs/restore-revives-released-data.md), [rot](../bugs/rot-undoes-release.md)). A moved item was also [listed as unsaved](../bugs/bad-sector-blocks-rerun-and-put.md) while its other pack was on two landers.

**The rule.** A moved item records the pack in which it was *born*. A name and a birth are one put, and what holds for one pack with that put holds for all.

**The design was not enough.** It said that a release covers an item if it covers its pack or its birth. But take a backup with open pack P, and restart the node. P becomes P′, which drains and is released. No other node ever
hears of P, so no release covers it, and the restore brings the data back as P″. That is the usual way to take a backup, and what the tester's script does.

| Option | Why not, or why |
| --- | --- |
| Close open packs at a clean stop | Passes the script, and not a snapshot followed by a crash |
| Derive the new id from the old one and the count of items | P′ and P″ are then one pack only if nothing was put after the backup |
| Mark the birth released along with P′ | Loses data. A later backup, or P itself on an absent rover, can have items that P′ had not |
| **Note each moved item in the [book](book-of-names.md) where it arrives** | Exact, item by item. A release covers an item if it covers any pack that is known to have held that put |

**A wrong guess.** It seemed enough that a new put never rests on a moved item. It must not rest on the item that was moved *from* either, since that is now as saved, and as released, as its copy.
An existing test caught it. `has_made_since` stays, for puts that are really repeated, and compares births.

**The audit** dates a moved item from the first whole pack that had its name, bytes and birth. A manifest's word is not enough: if its maker has answered more puts of the name than it has births, the item dates from the last put.
`a_release_excuses_a_moved_item_only_if_it_is_the_put_that_was_stored_before` has the four nearest cases that it must not excuse.

**Cost.** Up to 13 bytes in the manifest for each moved item, and a line in the book of each node that it passes. A put that is repeated after a restart is stored again, where it used to rest on the renamed pack.

**Deleted:** the signal `Rescued`, and the rescued names in `departed.rs`.

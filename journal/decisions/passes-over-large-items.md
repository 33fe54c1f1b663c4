# Passes over large items go in steps

**The problem.** Testers, which are models, gave nodes datasets of over a gigabyte and a disk of 10 to 20 MB/s. A cancel then waited 63 to 87 s: behind
[one sync of a put](../bugs/large-put-holds-up-tokens.md), [a second reading on the node's thread](../bugs/rot-in-large-pack-freezes-node.md), or
[a reading that the next session waited for](../bugs/resumed-pack-blocks-next-contact.md). Each wait was the item's size over the disk's speed, so no constant could mend it.

**The rule.** A pass reads or writes 4 MiB a step (`STEP_BYTES`), and ends in an event. The store has the passes, as values with a `step` (crates/store/src/passes.rs), and no threads.
`Handle::in_steps` runs those that read, two at a time and in turn, and lets a slow commit go first. Those that write sync after each step.
The node goes on meanwhile, so a pass's verdict counts only if the pack still lies where it was read. The node's thread asks that, after it has given the store its writes.

## Options for the passes

| Option | Why it lost |
| --- | --- |
| The whole pass on a blocking thread | A few long readings take all the disk's threads, on which syncs run too, and a stopping node waits for them |
| Every salvage off the thread | An open pack could take items between its reading and its deletion. And a start would meet its peers before it had given up the packs whose files are gone. So the thread does the first step, and all of an open pack |
| No second reading of an item that was just found wrong | One flipped bit in memory would delete a last copy |
| Keep the hasher's state with a partial pack, and read nothing back | It changes the disk format, and a receiver would acknowledge bytes that have lain unread on its disk for days |
| Let each new session check the pack again | Contacts shorter than the reading would pile readings up. A fetch now joins the check that is under way |

## Options for rot in an item that crosses in parts

A sender [never learnt](../bugs/rotten-large-pack-sent-for-ever.md) that it had sent wrong bytes. These were argued, and only the last was built.

| Option | For | Against |
| --- | --- | --- |
| A receipt for wrong bytes, which was the first plan | It costs nothing while disks are sound | The receiver finds the mismatch after reading the item back, when the contact is often over. It knows only its last sender. So it would have to store the doubt and tell every later sender, in sessions and in letters |
| The sender keeps its hasher between contacts | No further reading | It fails with a restart, or with two senders |
| The sender reads the start again before it resumes | Simple | The link idles, and the cost is the square of the number of contacts |
| **The sender checks its copy when it has sent the last byte of a cut item, or twice the item's size unchecked** | No message, and one rule for sessions and letters | One more reading of the item for each transfer that was cut |

## What is left

- A pass begins again after a restart. A rover that is never awake for as long as one reading of an item cannot finish a resumed one.
- A sender that restarts between contacts, and never sends an item's end, leaves its rot to the scrub.
- A node counts a rotten copy until the second reading ends.
- A task's checkpoint is synced after every 4 MiB too (crates/runner/src/stepwise.rs), which was not timed on a slow disk. Its copy takes longer by those syncs. Nothing paces what a program itself writes.
- An open pack is read on the node's thread. Its size has a bound.
- Two passes that both wait for bad sectors hold up the others.

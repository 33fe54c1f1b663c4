# Saying that raw data is lost

**The problem.** A frame that rots before it is saved [stays in a seal's list](../bugs/seal-lists-rotted-frame.md), since its node cannot tell that from a lost acknowledgment.
Its readers waited for good, and so did `wait`. Only that node knew, and a planner asks a lander.

| Option | Verdict |
| --- | --- |
| The seal leaves the frame out | Tried before, and it gave a short gather. It also does nothing for rot after the seal. |
| The node publishes the loss at once | `wait` would exit 1, and the plan finish when a copy turns up. |
| Give up after the fleet's `silence` | The same, later. |
| **Publish a search, and call it a loss after two [sweeps](sweeps.md) in which no node found a copy** | Chosen. A dead node holds the answer back until it is retired, which is right: it may have the copy. |

Each name goes from begun to lost to found, and never back. Any node that stores the name marks it as found, so a new put anywhere ends the loss.
A search begins whenever a pack leaves the shelf with no other keeper, so rot needs no path of its own. The sweeps begin only once no run reads the pack,
since that run could still finish.

Nothing is deleted, skipped or voted on for it. Readers count as stuck, as do those behind them in any plan.

**Cost.** One shard for each such pack, with its names, on every node and for good. A fleet without a loss sends nothing.

**What is left.** Names that went with a destroyed rover, or with both keepers at once, are sought by nobody. `why` says that they are lost unless a copy turns up, on a node that once had them, and `wait` goes on.
That is a known issue, and `the_reader_of_a_frame_that_went_with_a_retired_rover_is_stuck` shows it. The fleet counts the pack as lost, but names travel only with their packs. So no
node can tell the frame from one that has yet to be put, and mending that would take every unsaved name into the ledger.

**Also found.** The console asked for stuck tasks only if the plan itself had a failure, so it showed a task behind another plan's as waiting.

**Tests.** crates/core/tests/nodes/names/lost.rs, one on real nodes in crates/corvid/tests/planner/losses.rs, and one in the browser.

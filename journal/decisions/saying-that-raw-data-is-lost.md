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

**After a retirement**, a name is sought if some node knows that it existed: it had begun to fetch the pack, or it is the reader's home and once had the
frame, finds it in a seal's list or was told where it lay. [No other can be told from a frame that has yet to be put](work-that-cannot-finish.md).

**Open.** So `wait` never ends for a frame of which no survivor heard. The survivors have had the same events whether the retired node took it or another node has yet to.
`known_issue_so_is_the_reader_of_one_that_no_survivor_heard_of` is expected to fail.

**Also found.** The console asked for stuck tasks only if the plan itself had a failure, so it showed a task behind another plan's as waiting.

**Tests.** crates/core/tests/nodes/names/lost.rs, one on real nodes in crates/corvid/tests/planner/losses.rs, and one in the browser.

# Listing what is lost, and counting an order before it is given

**Problem.** A tester that is a model retired a rover with the only copy of 14 packs. The console said "Every known pack is on
two nodes". Packs were counted by their live keepers, and one with none was in no count. The same tester saw a cancel count 28
tasks and change 26, and a retry leave the marks of the other two in place.

## Lost packs

A pack is lost if it is not released, it has unretracted tokens, all of those are of retired nodes, and neither this node nor a
destination is known to have it. It is derived when asked, so nothing is stored or sent, and a copy that turns up ends it.

| Option | Why not, or what it costs |
| --- | --- |
| Every pack with no live keeper | Sound items are moved out of a rotten pack, whose tokens are then all retracted. That would report a loss that is none. Not built |
| A list of lost names | Names travel only with their packs. It would take a catalogue of the fleet's data. Not built |
| Counts of packs, and names where they are known | Chosen. `/v1/unsaved` takes one pass over the tokens for its three lists, where it took two. `/v1/nodes` takes that pass too once a node is retired. Neither was timed |

A name is known to be lost in two cases: its task's results are all unsaved and of retired nodes, or this node's book has it in a lost
pack. For raw data that a plan only expects on a retired node, `why` says that it may be lost, and the console still offers Fetch.

Such a task stays `local`, with the mark `lost`. A new state would change what `wait`, the witnesses and every client see.

**Left open.** The count never falls when results are made again, since nobody knows what the pack held. A name that was lost and is put
again on another node reads as lost here until its bytes come, which `get` brings about.

## Counting an order

The page used to guess from states. That cannot be right: a cancel leaves most `saved` tasks as they are, but stops one that needs a
second run. `/v1/selection?open_to=` now chooses the tasks, and counts with the function that counts the order's answer. The page's own
arithmetic on ranges is deleted. `orders/preview` could have carried the figures, but the question would then wait for two outlooks.

## Wrong guesses

- "May not have heard of the plan" came from the age of a node's last clock reading, which is sent only every 15 beats. It now uses the
  end of the last contact too. Two tests passed without the fix, as a reading was sent within their 20 and 60 seconds of contact. Shorter stays show it.
- A peer's load was taken to be fresh. On real nodes it lacked a new queue for over 40 seconds. So `why` names a busy holder when the
  load shows one, and until then sends the reader to that holder. It cannot tell which of the holder's tasks is the one that runs.
- Failed runs have no times, and were listed by a random id. They are now ordered by retry, epoch and each start's count. Within one round
  the order across nodes is still not known.

**Tests.** crates/console/browser/losses.test.js, crates/corvid/tests/planner/losses.rs, and two in crates/sim/tests/sim/outlook.rs.

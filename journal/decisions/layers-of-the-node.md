# The node is a stack of layers

[Splitting the node](splitting-the-node.md) settled who may *change* what, but let every component *read* every other. So the six used each
other in 25 of 30 directions, and none could be read first. A model's review proposed moving three shared tables below them, and counted
28 upward uses that would be left. It had not compiled that.

## How uses were counted

A search of the text cannot tell whose `plans()` or `load` is meant. So a script marked every public item and field of a copy of `node` as
`#[deprecated]`, with its file as the note, and read the compiler's 23,000 warnings. Imports do not count. Nor, before the change, do uses of `access` and `signals`.

| | before | after |
| --- | --: | --: |
| Directions in which the six components use each other, of 30 | 25 | 9 |
| Upward uses, in today's order | 360 | 0 |
| The same, in the best of the 720 orders | 256 | 0 |
| Lines in `core/src` | 41,393 | 41,383 |
| Files | 247 | 262 |
| Public fields, other than borrows | 380 | 527 |

The test that keeps the order adds 60 lines. So the change removes the circle, and makes the code no shorter.

## Options

Only the last was built. The others fell to the table of uses.

| option | why not, or why |
| --- | --- |
| Only choose an order | The best leaves 256 uses. |
| The review's: `Shelf`, `Demand` and `Neighbours` below, then `plans` below `storage` | Minting asks the policy, whose view needs the room that `storage` works out. Counting an input also changes `storage` at once. As signals, those calls would change the order of events, and equal hashes could prove nothing. |
| Traits for what a lower layer asks of a higher | The circle would stay, behind more code. |
| The tables in `Context` | Fewer borrows to pass, but any component could change any table. |
| **A fourth table, `Directory`, and `plans` above `storage` and `names`** | What those two ask of plans is all questions: who makes a name, who reads it, which repeats are to come. With these below, every remaining call runs down as it is, and no signal is added. |

`Shelf` moved only as a module, since signals name its `Place`. `Storage` still owns it, and is the lowest component.

## What else had to move

| upward use | now |
| --- | --- |
| `storage` asked `names` whether a put's name is free | `names/puts` asks `storage` what the put takes, checks the name, and has it stored. Refusals keep their order. |
| `plans` asked `work` whether the node can run a block | Streaks of failures and stand-ins are in `Slots`. |
| `storage` asked `acceptance` whether a result is awaited | That read only the plan, so `Directory` answers. |
| Three components asked `inspect` whether a task can still finish | `context/stage` |
| `Summary` read `work` and `transport` | It reads their tables, and lies in `storage`. |

## What failed on the way

- The first version that compiled was 109 lines longer. `Work` and `Names` still owned their tables, and lent them through accessors. With
  `Node` as the owner those went, as did `Shipping`, and `Lookup` takes the shelf alone.
- `Plans::named` hid `Directory::named` through `Deref`, and only the first leaves out outvoted plans. Merging the two types showed that.
  The plain one is now private, as `namesakes_of`.
- Privacy is weaker. A table's fields are open to the component above it, and so to all. They can be changed only through a `&mut` in a
  component's struct. The widest gap is that `work` borrows the whole directory so, to hold one task back.

## How it was checked

The moves were made by a script. All runs are simulated, and compare the programs of before and after.

| check | equal |
| --- | --: |
| `sim --step-hash` on the scenarios of 41 swarm seeds, and on two generated ones | 43 of 43 |
| A digest of `swarm --trace` for all nodes, on three seeds of each of 12 families. These have the small limits, orders and crashes that a written scenario lacks | 36 of 36 |

`crates/core/tests/layers.rs` reads paths, by `crate::` and by `super::`. It also refuses an `impl` for another layer's type, through which a
lower layer could call a higher without naming it. It caught each of five planted faults. CPU time was not compared.

Circles remain inside layers, and `storage` is still 8,100 lines.

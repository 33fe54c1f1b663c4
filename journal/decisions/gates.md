# Gates: work and priority that depend on a finding

## The problem

A plan could not act on what it found. In a model's trial as a planner, the best of 12 meshes came home in contacts 6 and 8. A script at the lander
got it in contact 1, but nothing outside a rover can decide during a cut. With the test inside the program, the 60 thumbnails of dull frames
failed for want of their file, and the mosaic was stuck behind them.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
| --- | --- |
| The rover mints new tasks | Two runs of the deciding task could mint two sets, and a plan would no longer be a template |
| A closed gate *skips* its task, as a seal does | A skip has no vote and no lineage. If the finding were later refused, nothing would say that the skip had rested on it |
| **A closed gate gives an *empty result*, which is 22 fixed bytes** | It is a run like any other: voted on, compared, and made again if its finding is refused. The ledger, wire and disk stay as they are |

The price is that a closed task still waits for all its inputs and a slot, can be handed to a neighbour, and sends a line of a manifest home.
Estimates learn nothing from empty runs, so a plan whose gates are mostly closed looks larger than it is.

The finding is one more input, after those that the program sees. Its position follows from the block's keys, so an edition that leaves inputs out
has nothing to renumber.

## Priority

A gate can be settled when the job starts, but a priority decides which job that is. So the holder has its driver read the finding first, and writes
the answer as an order of revision 0. Agendas and couriers already follow orders, and any `amend` outranks it.

Each order makes a node work out all loans of urgency again, which would be once a task. Ratings are left out of that: when a task is rated, its
inputs are made, so there is nothing left to lend to.

## What failed

JSON was first read in `core`. The mere dependency on `serde_json` broke type inference in unrelated code, such as `assert_eq!(list, [])`, since it
lets integers be compared with its values. The reading is in `formats`.

## Findings that are not quite JSON

Python writes `NaN`, and some editors a byte-order mark. Either failed the task, whichever field it was in. A file that does not parse is
now read twice more, with 0 and then 1 in place of each such number. The field is itself not finite if the two differ, and the task then fails and says so.
`null` in their place would have closed an `is` gate in silence.

Under `corvid run`, every gate over a synthetic result failed, since its bytes are noise. Real nodes now draw such a finding from the hash, as the simulator does.
A real program's garbled result still fails.

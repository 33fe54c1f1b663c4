# Several outputs: each is an ordinary task

## The problem

A task had one output, and a folder travels whole. Over 90-second contacts of 2.8 MB, a 3 kB preview that a second task cut from a
24 MB mesh was readable at home in contact 1, and accepted in contact 9. Its input had to be saved and accepted first. A model
found that when it tried the product as a planner would.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
| --- | --- |
| One task whose result has parts, each with its own votes | The cell, the votes, the prints and the book all assume one result a task. Every plan would pay for the change |
| A hidden task that cuts the preview from the folder | That is the case above: a result cannot be accepted before its input |
| Outputs side by side in one block, so that their tokens are one lot | A block has one deadline, priority and size. Neighbours that differ would also break the ledger's runs into one entry a task |
| **A block for each output, all with the same program and inputs** | The ledger, wire and disk stay as they are. Running them together is only thrift, and no promise rests on it |

Siblings are found by name and not by index. So it also holds in a plan of rows, and in a redo that has only some of them.

Each output has the lease of its own urgency. With the preview's lease for all, a rover that is cut off for two hours would have its
24 MB made and stored again. The price is that a dead rover's program can run twice, once for each claim.

## Results on request

The first design gave them raw data's label, with no deadline. That was wrong, and reading the code showed it: a pack without a
deadline is taken to hold no task's result, so the runs would never have been marked saved. The label keeps its deadline, and names no node.

Three things had rested on every result reaching its home:

| what the home did | now |
| --- | --- |
| Compared duplicate runs | A node with a run that lost asks for the accepted one's fingerprint, so no bytes move |
| Fetched an input of which another run was accepted, to check a result that was built on it | Any node that has the result does |
| Brought the two runs of a `verify` task together | Their makers ask for each other's, as before, and so does the home |

A request brings a whole pack. So these packs close at 750 kB, and not at 6 MB.

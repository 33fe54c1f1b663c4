# Standing plans

All figures are simulated unless they say otherwise.

## The problem

A team that is cut off when a plan is submitted has the frames and the slots, but not the tasks. In five surveys of three
sols with a plan each sol, the audit blamed up to 15,816 late tasks of one survey on a plan that had not been heard of.
No policy can recover those, since the news has no path.

## Three designs

| Design | For | Against |
| --- | --- | --- |
| One plan whose task indices grow with each repeat | One header and one definition for good | A plan's count of tasks, its deadlines and its end are fixed in every part of the node. Folding, dozing, `wait` and `get --plan` all work by plan |
| Every node derives each repeat and its tokens by itself | No cut is too long | A lease is a reading of its writer's clock, so a token needs one writer. All nodes would have to mint alike from views that differ |
| **Each repeat is an ordinary plan, which a home makes ahead** | Nothing else has to know about repeats | A cut that outlasts the lead misses a repeat, and each repeat leaves what any plan leaves |

Only the third was built. The first two were rejected by argument.

It turned out to need no object of its own. A variable with one value is already plain text to a template, so repeat 3 is the
planner's blocks with `sol = 3` added to each, and any repeat's definition gives the next. The home that leads the latest repeat
makes it. That repeat lies in the future, so the ordinary takeover carries a standing plan past the loss of its home.

The next repeat inherits its witnesses and its time, so two homes that cannot talk make the same plan id. They then merge as a
plan does that was submitted twice.

## Orders

"All from now on" is a fact of its own, because a planner's node may be cut off from the home while that makes further repeats.
The fact carries its revision, so every node writes the same cell into each repeat that it has, and a later order for one repeat
still outranks it. Copying the orders from the previous repeat was considered first. It cannot tell an order for one repeat from
one for all, and cannot reach a repeat that does not exist.

A flag such as `--onwards` would have had to be added to three commands, the API, the Python client and two scenario blocks. A
range in the plan's name, `survey-3..`, works in all of them as they are.

## Results

Tasks on time in the second and third sols, as a share of the roofline for plans that are known ahead. The bound is solved
without the first sol's work, so it is a little high. Both rows run the same tasks each sol.

| Seed | 1 | 2 | 3 | 4 | 5 | All |
| --- | --: | --: | --: | --: | --: | --: |
| Submitted each sol | 99.60 | 99.65 | 95.51 | 96.83 | 98.47 | 98.01 |
| Standing | 99.92 | 99.73 | 98.71 | 98.38 | 99.40 | 99.23 |

Seeds 3 and 4 miss 99%. Their teams now run the tasks, and 8,563 and 6,233 results are late on full links instead. Metadata fell
by 2 to 5%.

Over 24 sols with 13 nodes and no end to the plan, a sol's mean rejoin was 4.1 kB in the first sol and 4.0 kB in the last. Memory
does not depend on how many repeats are to come. It is not flat in how many have passed: the median rover's ledger grew by 1.5 kB a
sol. That run releases nothing, so it includes the copy tokens of all the raw data.

## What was wrong at first

- **Leases.** Minted two days ahead, a lease of an eighth of the time to the deadline would end before the repeat began. A
  repeat's lots are now placed as if it began at once, and the wait is added to each lease.
- **Tasks without new inputs** would run as soon as they were minted, before anyone could cancel that sol. A node now keeps a
  repeat off its agenda until it begins. That goes by the wall clock, so a lone rover whose clock was reset waits until it meets others.
- **A long pause.** With the next six repeats cancelled, the latest one grows old, and old plans are not taken over. The latest
  repeat of a plan that goes on now always is.
- **A retry of a repeat that was called off** did nothing once a later repeat had been made, since only numbers above the latest were
  considered. The home now keeps the set of numbers that it has dealt with, and fills gaps from the current repeat on. The same set lets
  it pass any number of repeats that another plan stands in for, where it used to start again after 49.
- **One file of a folder** could not be read by a standing plan, because inputs were split before the repeat's variable was known.

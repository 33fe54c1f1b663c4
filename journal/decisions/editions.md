# Editions: a gather's result from what has come

## The problem

A gather waits for every input or its seal, and a cut-off rover's seal is cut off with it. In a model's trial as a planner, a priority-9 map
gave nothing at its deadline with 12 of 24 frames at home, and came over 4 hours late. Sealing the absent rovers' prefixes at the lander made
the map. But when they came back it was flagged, and a rover refused a new frame.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
| --- | --- |
| At its deadline the gather runs on what is there | Two holders would run it on two lists, and be flagged. The full map would never come |
| The task has several accepted results in turn | That gives up the promise that everything else rests on |
| A new plan whose names carry a hash of the list of inputs | Two homes with one list can still differ in time or version. They would make two plans with one name, which readers get only once both are compared |
| **A new plan whose names carry a hash of the whole plan** | One name is one plan. Homes that cannot talk at worst do the work twice |

## Who makes it

The first design left it to the leading home, as for repeats. But a takeover needs the home to be overdue, which takes hours, and an edition
cannot be made ahead as a repeat is. So a home that died five minutes before would have cost the morning's map.

Now every home makes it. A lander does so a minute later if it has heard from no home since the time. Results flow to homes, so that lander
has few. It also counts the accepted results of the nodes that it is linked to. That is a guess: if such a link ends first, its edition waits.
A home lists only what it has, so its edition waits for no data.

The cost is one more run of the gather for each lander that is out of touch at that time, and has anything new.

Nothing is written to disk for this. After a start, the editions that are known tell whether the latest time has been dealt with.

## What it includes

A redo takes everything that is built on its tasks. An edition that did so would have tasks that wait for an absent rover, and would hold
their inputs until it came. So it takes such a task only if all its inputs are here, or if it has editions itself.

Editions are ranked by the inputs that they have, counted through gathers of gathers. By what they lack, a map without one whole team would
rank above one that lacks two of its rovers.

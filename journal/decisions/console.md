# The console

## The problem

Planners need the same views of a live node and of a trial run, with nothing loaded from outside and
no build tools beyond Rust. A view must not slow the node, whose answers are computed on its one
thread.

## Choices

The other options here were weighed and not built, so they have no figures.

**Plain modules, and a small patcher.** Each view is a function from the API's answers to elements.
Replacing the page every second would lose focus, typing and selection, so a few dozen lines patch
the old elements. A framework would have needed a build step or a vendored copy. The scripts and the
style come to 67 kB.

**Pages of 50 rows, and one SVG path a series.** A canvas was the plan for the timeline of 1,000
nodes. With paging, the fleet's view of a simulated 1,000-node run paints in 93 ms, so it was not
needed, and names stay selectable text. [Past runs](../runs/past-runs-for-speed.md#the-console) has later figures.

**The node samples its own progress.** The ledger holds no times of acceptance. Adding them would
break up its runs of equal cells, and a history kept by the browser would be empty whenever a planner
opened it. So the daemon keeps at most 256 samples a plan, in memory, and rests 500 times as long as
sampling took. The price is that a restart empties the chart.

**A run's page comes from the audit.** Asking a node at the end would give one node's partial
knowledge, by different code in `sim` and `run`, and no causes of lateness. The audit has both
drivers' evidence, and puts it in the API's types.

**One file by joining the modules.** Inline modules cannot import each other, short of an import map
of `data:` addresses, which the security policy would then have to allow. Joining them gives one
script that the policy names by its hash. The price is that top-level names must be unique.

## What the screenshots showed

The browser tests passed while each of these was wrong.

- A rover in contact showed a queue of 25 and an empty disk, half an hour after it had filled. The
  first version assumed that those figures were as old as the last word from the node, but they are
  published every three hours. They now carry their own time.
- "Every known pack is on two nodes" stood above a list of unsaved data. A pack that is still being
  filled has no copy token, and was not counted.
- In a run's page, a destroyed rover was "in contact", since the trace does not know of faults. Its
  lost results counted as local, while no pack had only one copy.

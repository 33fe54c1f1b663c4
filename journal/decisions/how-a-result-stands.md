# One trace says how a result stands

## The problem

Testers that are models found, on real nodes, that each view had its own idea of a result that must not be used.

- `status` counted only the tasks that `withdraw` had named, so a plan that was built on one read "all accepted".
- An edition reads its gather's inputs and not the gather, so no withdrawal or revision of the gather reached it.
- A revision of an input ran another plan's withdrawn task again, with the arguments for which it had been withdrawn.
- Only `--latest` knew that a result was built on a replaced one. It walked back from the result on each call, which no listing could afford.
- A redo that 0.5.0 made of a revision's task seemed to name its inputs' versions, so revisions left it out in silence.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
| --- | --- |
| Write a mark into each derived task | Millions of cells for one order, and a plan that comes later has none |
| Walk back from each result that is read | A gather has 200,000 inputs, and a page has 10,000 rows |
| Trace all plans again whenever one comes, as for withdrawals | Withdrawals are rare, but most fleets have a revision, and each new plan would read every filed one |
| **Trace forward from the replaced tasks, and again only around new plans** | It depends on the plans alone. A read is a lookup, and a count goes by runs |

The backward walk is deleted. A revision of 100,000 tasks with 100,000 outdated readers takes 0.39 s of one core to trace in the dev profile, beside 1 other plan or 400.
That happens away from the node's thread, once for each plan that bears on it. A seeded test holds the trace that follows the news to a fresh one.

## Filed plans

Only a filed plan's outputs are on its card, so the first trace after a start read all filed plans in one turn of the node's thread, and kept them. Now a survey notes their inputs in turns and lets each go.
With 20 filed plans of 200,000 rows, in the dev profile on a loaded machine, measured once:

| | first question | the node then has |
| --- | --- | --- |
| All at once | 1.0 s, in one turn | 202 MB |
| **A survey** | 1.4 s, a plan a turn | 76 MB |

Plans of templates cost next to nothing either way. The first question still waits for every filed plan of rows. Inputs on the cards would end that for new plans, and were not built.
A trace of withdrawals or flags still reads all plans at once, as it did in 0.6.0.

## What a withdrawal reaches

| derived from the withdrawn task | withdrawn | why |
| --- | --- | --- |
| What is built on it, or on an equal result | Yes | |
| Its editions, whenever they are made | Yes | They run the same program with the same arguments |
| A copy that a revision took along, or its namesake in a rival plan | If the withdrawing node did not know of it | A planner who sees both may mean just the old one, and `withdraw` says so. One who sees one task means the work |
| A redo, or a run from the plan's own corrected file | No | These are how a planner replaces it. A revision warns if it runs one again unchanged |

A revising node that knows of the withdrawal leaves the task behind, so both orders of events end alike.

A withdrawal says from which second on the copies are meant: all, or none. Comparing the times of the withdrawal and the revision would fail in a cut, where the later one has
not heard of the earlier. It is an appended variant, so old batches keep their bytes. Two withdrawals join to the later one's words and the wider reach.

The first version kept this in the top bit of the withdrawal's timestamp. A tester that is a model found three faults in it, each now with a test.

- The bit outranked the clock, so of two withdrawals that were given apart the earlier reason and successor could win.
- The rest of a large order that a restart finished reached no copies.
- After an upgrade, a task that 0.6.0 had withdrawn and then run again in a revision was served with no sign.

A withdrawal from before disk format 1.8 does not say what its node knew, but that cannot include a later plan. So it holds for the copies that were submitted in a later second.
Taking all of them would refuse the sound successor of a result that was withdrawn because it had been replaced. One that crossed an earlier revision in a cut looks the same, and stays as narrow as it was.

## Named versions

A task that reads `map@TAG` keeps that version, so `--latest` cannot refuse it: no revision would ever clear that. It is marked as outdated all the same.
An edition that another plan reads counts as named too.

The redos of 0.5.0 are known by their names, which have the tag of the task that they repeat. One of a task that a revision *added* has no tag, and still counts as naming its inputs.

## Wrong guesses

- With editions withdrawn, `get --best --withdrawn` found none to read. It now takes the fullest if the gather itself is withdrawn.
- One withdrawn task that stayed behind made `get --plan --latest` refuse its whole plan as outdated. It is now left out by itself.
- The first trace asked all of a node's plans about each task of a revision. It now asks those that share names with it.

## Not built

A redo is not outdated when a revision changes only the arguments of the task that it repeats. It is built on nothing that was replaced.

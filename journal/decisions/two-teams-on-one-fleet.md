# Authors and read-only credentials

## The problem

In a model's trial with two teams, any node's credential cancelled, withdrew and released the other team's work. Neither `why`, `status` nor
the log said who had. Whoever was to look at a console had to be given that same power.

This page was written afterwards, from the code. The options that lost were argued, and not built.

## Read-only credentials

| option | why not, or why |
| --- | --- |
| A credential for each user, in the signed fleet file | Each new guest would need the authority's key, and a new file on every node |
| A second file on each node | It needs `init`, a setting and a restart |
| **A hash of the full credential** | Running fleets have it at once. The price is that both are revoked together |

A reader may make any `GET`, and seven `POST`s that only read. So a new call that changes something is refused unless somebody lists it, and a test tries every call in the API's description.
A fetch is allowed, since reading what is elsewhere takes one. A reader can therefore use the links, but cannot give a fetch a priority.

## Authors

| option | why not, or why |
| --- | --- |
| A key of the plan | It would change the plan's id, so two people who submit one file would make two plans |
| In the orders of each task's cell | Every batch would carry the names, and the rules that merge orders would have to keep them |
| The node's log | Only that node would know |
| **A small shard for each plan, on which no node acts** | It is written in the order's commit, and travels as the plan does |

The shard keeps the submission and the last 32 *deeds*, so that it fits in a message. A deed has up to 8 runs of tasks, and beyond that
only their span. `why` then names nobody, rather than the wrong person. The name is taken at the client's word: it is a record, and no lock.

At first a deed counted all the tasks that its order named, so `status` said that an accepted task had been cancelled. Now an order that changes
nothing leaves no deed, and another reads "1 of 2 tasks cancelled". Recording only the changed tasks would cut a half-finished plan into more than 8 runs, and `why` would lose the name.
The count is what the ordering node knew. An order for repeats counts all that it names, since most have yet to be made.

## Not built

Teams have no shares of the slots, and a full credential still acts on anybody's plan. Releases, pins and seals have no author.

# Making the simulator fast

Profiles were taken on a shared 32-core host with a load of 80 to 160, where processor seconds are
up to twice those of a quiet one. [Past runs](../runs/past-runs-at-scale.md) has the timings on a quiet host.

## The problem

The reference scenario took 233 s of processor time on one thread, against an aim of 60 s. The first
3 of the 37 hours at 1,000 nodes took 217 s, against an aim of 600 s for all of them. The profile
was flat, and nearly all of it was the nodes' own work:

| where | share of the reference |
| --- | --- |
| `malloc` and `free` | 10% |
| Finding what is new in a shard | 8% |
| Choosing the packs that a peer should get | 5% |
| Packing shards into a message, to learn its size | 3% |
| A shard's measure of progress | 3% |
| The simulator's own event loop | under 1% |

No tuning would give the factor of four that was needed. Other cores could.

## Options

| option | outcome |
| --- | --- |
| Link-time optimisation and mimalloc | 16% faster and 15% more memory on a cut of the reference. Not adopted: nodes share the binary, and a rejoining rover is within 3 MB of its limit. |
| One event loop that hands each node's step to a thread | Not built. A step's effects can be due 2 ms later, and few other nodes act in so short a time. |
| Fixed windows, with the whole fleet waiting at the end of each | Not built. Every window would last as long as its busiest group. |
| Stretches between changes of a group, each waiting only for its own nodes | Chosen. |
| Estimating message sizes | Refused. Sizes decide what fits in a contact. |

Nodes affect each other only in a contact, and the simulator knows the contacts beforehand. At nine
sampled moments of the reference, the largest linked group had 3 to 13 of the 63 nodes. At 1,000
nodes it had 8 to 16. So time is cut for each group wherever it gains or loses a member, and the
pieces form a graph that a thread pool works through. The fleet meets once a mission hour, and the
audit reads that hour's evidence while the next is played.

## Keeping one report for one seed

The one agenda, random stream and set of counters were what tied unrelated nodes together. Each
host now has its own, and ties in time go by node. A group that is played alone holds only its own
hosts, so reaching for another panics instead of racing. That caught two cases at once: a message
that had waited for the disk until after its contact, and a handshake that outlasted its contact.

One more tie was hidden: a scenario's `cancel` learned its plan's id from whichever node had taken
the plan. It now asks the node that it is given to, as a planner would.

A test plays swarm cases an event at a time, in stretches on one thread, and on four, and requires
the same report.

## What it gave

Three smaller changes followed the profile: remembering the last few joins within a merge, ordering
ids as integers, and looking at a rejoin's progress without taking snapshots. On the busy host they
seemed to do nothing (224 against 222 s at 252 nodes). Only the quiet host showed a gain, which they
share with playing a group's events together.

| the reference, on a quiet 32-core host | three runs |
| --- | --- |
| Before (ff8260d) | 148, 153, 157 s |
| After (d9800bd), on one thread | 124, 125, 126 s |
| After, on all cores | 49.5, 50.1, 50.4 s |

The guess was that a dozen groups would keep about six cores busy. They keep 2.8, and 32 threads
are little better than four. The likely cause is that the landers' stretches form one long chain;
this was not measured.

## What grew with the fleet

Every node passed on a reading of every clock at each contact. Filtering by the receiver's basin
alone would have been wrong: under a plan that spans basins, every distant holder of a token would
have seemed silent, and its work free to claim. So a rover also asks for the holders of the tokens
that it knows. Under such a plan that is nearly everyone, and at 252 nodes clocks fell only from 97
to 83 MB.

While landers took every basin's tokens, at 1,000 nodes packing shards rose from 3% of the profile
to 9%, opening plans to over 3%, and searching the forecast to 2.5%. They now have
[a scope too](anti-entropy.md#scoping-landers).

## What grew with the mission's age

Each simulated sol [took longer than the last](collapse.md#what-misses). Three costs grew with the mission.

- **Old plans woke.** Every sol's plan reads the same maps, and a dozing plan had one set of marks for its inputs and
  outputs. So asking who makes a map, as starting a task does, woke all earlier plans, and the next chores packed them
  again. That question now goes by the marks of the outputs alone (`b8fc9a9`), which cut a long simulation's processor
  time by 24%. Real nodes run the same code.
- **The audit compared the same shards at every contact.** A lander's batch of an old plan never equals a rover's
  abridged one, so telling that neither is behind takes a join for each run. Neither changes again, so the audit now
  remembers the digests of pairs that it found level (`25e83ad`). Most pairs are of live shards and never recur, so it
  forgets all at 100,000.
- **The simulated vault found names in a sorted set.** It now uses a hash map (`25e83ad`).

A node that keeps no stems also searched for them, and now skips that (`66da0dd`). No figure was recorded for these last
two commits.

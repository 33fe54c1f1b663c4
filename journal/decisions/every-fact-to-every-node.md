# Every fact goes to every node

## The problem

Above 128 nodes, each node had a [scope](anti-entropy.md#scoping-to-a-basin): it guessed from hops and past meetings which tokens and clocks to take and pass on.
That page says that a wrong guess costs bytes, and never a fact. Testers that are models showed six ways in which it cost facts for good:
[a detour](../bugs/detour-carries-no-tokens.md), [a linking rover](../bugs/linking-rover-carries-no-plans.md), [a hidden clash](../bugs/linking-rover-hides-clash.md),
[a far host](../bugs/far-host-never-claims.md), [a far clock](../bugs/far-lease-clock-unheard.md) and [a far rover taken for gone](../bugs/far-rover-taken-for-gone.md).
Earlier fixes had each added a case: crossing plans, remote rovers, ferries, followed suppliers. By the end, 20 places in the core took a plan into the scope for a reason of their own.

No better guess can do. A node that lies between two others cannot see that it is the only way left, and an absent fact looks like no fact.

## The options

| Option | Verdict |
| --- | --- |
| Keep scopes, with one more case for each find | Not built. Each earlier case was followed by a find that it missed |
| Landers and ferrying rovers take everything, and other rovers keep a scope | Built later, as [a patch](every-fact-to-every-node.fallback.patch) on 014e48e9. It [saves next to nothing](#the-fallback), and keeps all the machinery |
| Keep a scope only for the lists of names that two nodes may share | Not built. One bit would still need scopes that grow in mid-contact, and it hides a clash behind a rover for up to two sols |
| **Every fact and clock reaches every node** | Built. It deletes `sync/interest`, `region`, `scope` and `ferrying`, and two messages |

Nearness still decides where bytes go, since results that went to every peer [walked from basin to basin](../runs/thousand-processes.md#what-a-rover-had-no-use-for).
`Context::is_far_from` answers that from the profiles, which every node now has. A wrong answer there costs time.

The rules of voting keep their stricter branch for large fleets. A store of 0.7.0 has terms without their plans' tasks, and can pass those on before it has caught up.

## The question for a larger machine

At 252 nodes, sending everything cost nothing that showed. Does that hold at 1,000, where a node has sixteen basins' tokens?
Is any agreement late, and does the share on time drop by 0.2 points? Each simulation needs about 27 GB and over a CPU-hour, and the shared machine had no processor to spare.

## The figures

These are **simulated**, one run each, on `corvid gen --rovers N --sols 1 --seed 71`. The new build has only this change. The 1,000 nodes ran on one machine of 24 cores and 64 GB.

| Nodes | Build | On time | Metadata | Duplicate work | Simulator's memory | Its CPU | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 252 | 0.7.0 | 743,849 | 1,233 MB | 1.78% | 4.4 GB | 761 s | clean |
| 252 | every fact | 743,926 | 1,187 MB | 2.07% | 4.8 GB | 691 s | clean |
| 1,000 | 0.7.0 | 2,996,850 | 6,684 MB | 2.62% | 29.5 GB | 5,650 s | clean |
| 1,000 | every fact | 2,996,583 | 7,299 MB | 2.40% | 41.6 GB | 7,992 s | clean |
| 1,000 | fallback | 2,996,629 | 7,332 MB | 2.30% | 39.3 GB | 8,737 s | clean |

So at 1,000 nodes it costs 0.01 points, 9% more metadata, 12 MB of memory a node, and about 40% more processor time in the core. The audit of promise 5 is stricter than before, since
it no longer excuses a shard that a node did not know when the minute began. The processor times are rough: the runs had different numbers of threads and neighbours.

[1,000 real processes](../runs/thousand-processes-of-0.8.0.md) have since run. **Not measured:** a long mission at that size. A node's state now grows with the whole fleet's work until it is filed.
If nodes' names share no telling prefix, every rover also keeps the lists of such names, which only landers did.

## The fallback

Landers and ferrying rovers take everything. A rover ferries as soon as the landers around it have no known link, and clocks and stranded tokens reach all. What does that save at 1,000 nodes? It ran once, on another machine, of 16 cores.

It passes the five scripts of the six bugs that we have. It has 46 more tasks on time in three million, 0.4% more metadata, and 6% less memory. So the simpler design stays.
That it is so near suggests that most rovers come to ferry, since a node's first profiles lack links and a scope never shrinks. They were not counted. A rule that waited a sol, as 0.7.0's did, might save more, but would withhold orders for that long.

## Wrong guesses

- We expected up to three times the metadata. But a finished batch is one run, and scopes themselves cost bytes: each was stated in every opening, and each growth listed shards again.
- We ran both large simulations at once in 64 GB, and had to end one and run it again.
- Three tests failed because they relied on a node's ignorance. In one, a far rover now refuses the other bytes for a name, so the test cuts it off first.

**Tests.** `basins::topologies` in crates/sim/tests/sim draws rings of landers and rovers, and cuts a link for good. Both of its tests fail on 0.7.0.

# A hub's cost

## The problem

In `orbiter-only` one relay meets 55 nodes at once, for ten minutes every two hours. On 63 processes at 200 times the speed it [fell behind](../runs/targets-of-0.5.0.md#on-real-processes), and 61% were on time.
In the simulator its core took 2.86 CPU seconds in its worst minute. That minute lasts 0.3 s at that speed, which is therefore the goal.

[A probe](a-hubs-cost.probe.patch) gives `sim --costs`, which times each node's core. The tables below are of a build for profiling, with the probe, on a host with two to four busy threads for each core.
That inflates them: the same minute took 14.7 s. Each is of one run, so trust only large ratios.

## What each change gains

These are the first 11 hours of seed 71, with no rover destroyed.

| Change | The relay's worst minute, s | Its total, s | On time | Alters steps |
| --- | --: | --: | --: | --- |
| Before | 14.7 | 105 | 91,271 | |
| Running totals of the arriving packs, and of each link's queue | 2.33 | 23.7 | 91,271 | no |
| A pack lists the peers that it is on its way to | 1.59 | 17.2 | 91,271 | no |
| With over 12 peers, changed packs are weighed for lower roles four times a beat | 0.73 | 11.2 | 91,771 | only on such a node |
| A pack that has come to rest by then is left out | 0.73 | 10.8 | 91,775 | the same |

- **Totals.** Each weighing rebuilt the node's load, which walked all arriving packs five times. `check_invariants` recounts them.
- **Takers.** Each weighing of a pack for one peer asked every other peer's window about it, which was the square. The rows from this one on also had each window remember whether it is full. That was 3% of the profile before the rounds and under 1% after, so it was not kept.
- **Rounds.** Peers of the same or a higher role still get a pack at once, so results reach a home that is a lander no later. A second copy on a rover, or a pack for a node beyond one, waits for up to 5 s.
  The first guess was that rounds alone would spare the packs that had passed on. A test showed 21 weighings a pack with and without them, because a pack that comes to rest tells the send queues nothing.
- **A rover that waits.** At first the rounds held for it too. A tester that is a model put items on one lander and read each on one of 13 rovers behind another: `get` took 5.2 s in place of 0.05.
  So a changed pack is weighed at once for the peers that have asked for it, or that it is bound for. That is one weighing for each of them. The tables were made before this.
- **Heirs.** The search for each orphan's heir went through the fleet's clocks. One list for each round of claims took it from 11.8% of the whole simulation to under 2%. The relay has no slots, so this is the other nodes' gain.

| On time, seed 9402, which was not tuned on | Without rounds | With |
| --- | --: | --: |
| `orbiter-only`, of 200,010 | 189,818 | 189,828 |
| `dense` with `--groups 40 --grain 5`, of 39,920 | 37,790 | 37,797 |

In that sol of `orbiter-only` the relay's worst minute fell from 2.78 s to 0.92. In the other regimes of `gen`, no node of that seed has over 8 peers at once, so rounds change nothing.

A rest that grows with the weighings would need no threshold. It was not tried: it would shift every node's timing, and a node with 7 peers has nothing to gain.

## The floor, and what is left

The plan's home merges the same facts and files the same results, with two peers. In [release builds on a quiet machine](../runs/costs-at-real-size.md) its worst minute is 0.07 to 0.08 s, so that is about the floor.
There the relay's took 0.322, 0.319 and 0.334 s, against 2.33, 2.24 and 2.32 in 0.6.0. **The goal is missed by 7%.**
A new session still weighs every pressing pack, and a pass opens 55 within a minute.

A real relay was profiled through the first two passes, at 100 times the speed, with all but the last change. It took 4.1 CPU seconds.

| Thread | Share | Of which |
| --- | --: | --- |
| The engine | 38% | Encoding 12, weighing 6, handling events 9 |
| Two for links | 46% | Sockets, TLS, decoding and writing packs, none over 10 |
| Commits | 10% | |
| Syncs of payload | 5% | |

Each rover must be sent every fact, and each session's encoder has its own memory, so one encoding cannot serve several. Encoding on the links' threads would take a third off the engine. That was not built.
That run had 32 late windows of agreement, on a host with a load of over 100. It shows nothing about a quiet one.

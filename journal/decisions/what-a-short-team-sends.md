# What a short team sends

This goes on from [a backlog flows to room](a-backlog-flows-to-room.md). All figures are simulated, one run each, with clean audits.
The *short year* is `gen --regime year --sols 60` with the lander lost in the second sol. Its flow bound is 0 in seeds 9101 and 9103, also on links that lose a mesh's share.

## Where the links went

Every slice that left the short team was logged. In seed 9103, with no work put off, its links out could carry 1,007 GB, and it refused 81 GB.

| GB | What |
| --: | --- |
| 753 | Its raw data, for the first time |
| 110 | Idle, nearly all in the first eight sols |
| 61 | **Parts of packs that were never finished on that link** |
| 52 | Results |
| 25 | Whole packs that had left already, mostly before there was a runway |

An earlier page calls the ends of contacts no large loss. That holds for small packs, but a frame of 205 MB is most of a contact. Only the sender knew which pack it had begun,
and it forgot that each night. The other keeper never knew. And a double copy that was begun on one link still went ahead of all single ones on the next.

## What each change gains

Tuning used 36 sols of those two seeds, with disks of 40 GB and no spectral work. Each cell has the unfinished GB, and the frames refused.

| Rule | 9101 | 9103 |
| --- | --- | --- |
| No work is put off, and timely results go first | 34.6, 331 | 23.8, 425 |
| The peer's answer to an offer says what it has a part of (chosen) | 24.9, 316 | 15.7, 391 |
| And what is begun elsewhere goes last (chosen) | 20.4, 295 | 11.3, 378 |
| Those two, and the sender remembers over a restart | 17.0, 290 | 7.9, 380 |
| Those two, and a hash gives each double copy to one keeper | 19.1, 284 | 10.7, 377 |
| The same, but the other keeper sends it before its single copies | 22.7, 300 | 10.7, 378 |
| Those two, with no favour for awaited inputs, and one order for both keepers | 21.7, 304 | 12.4, 398 |

To remember takes a new record, and the hash leaves half the double copies to a keeper that may have no links. Neither gained enough frames for that. [The switches](what-a-short-team-sends.patch) are kept.

## Which work is put off

Putting meshes off cost 9 to 13 points, to save a twentieth of a frame each. But with no such rule at all, results of any size would take the place of raw data.
So the rule stays for bulky results. Those are slight that would add under a quarter to the declared raw data if the rovers made nothing else, and meshes would add an eighth.
A result's size against its input's would be the better test, but only a node that has the input knows that.

## The short year

Each cell has the second month's share of the ceiling, and the frames refused of 10,330. Seeds 9201 and 9202 were not tuned on.
The last column also has [a week's lead for repeats](submitting-ahead.md#a-weeks-lead-for-repeats), and [the passage through a full rover](../bugs/raw-data-crosses-a-full-rover.md) before that asked for a way onward.

| Seed | Before | No work put off, and timely results first | All |
| --- | --- | --- | --- |
| 9101 | 78.6%, 371 | 87.2%, 388 | 88.8%, 306 |
| 9102 | 85.6%, 0, at 0.6.0 | | 98.1%, 0 |
| 9103 | 74.5%, 359 | 84.0%, 396 | 84.8%, 315 |
| 9201 | 62.8%, 742 | | 76.8%, 703 |
| 9202 | 83.8%, 0 | | 97.7%, 0 |

In seed 9201 with items ten times as large, `reference`, `thin`, `tactical`, `lander-lost`, `nights-off`, a small `storm` and a small `--eviction-storm` each moved by -1 to +7 tasks on time, and refused nothing.

## On new seeds

A tester that is a model ran these with [the week's lead](submitting-ahead.md#a-weeks-lead-for-repeats) and the changes for urgent work, before its own fixes. Only `storm` has the rule for long cuts.

| Short year | 0.6.0 | Now |
| --- | --- | --- |
| 9401 | 83.2%, 0 | 94.3%, 0 |
| 9402 | 73.1%, 642 | 81.9%, 601 |
| 9403 | 57.1%, 1,352 | 62.6%, 1,325 |

The mean rose by 8.5 points, to 79.6%. That is far from the goal of 89%, since two of these seeds are very short of links.
With those fixes, 9401 has 93.1%, 9402 is unchanged, and both refuse as many frames. Seed 9403 was not run again.

| On time in seed 9301, with `--groups 10 --grain 20` | 0.6.0 | Now |
| --- | --: | --: |
| `earth`, 20 rovers | 91.99% | 91.97% |
| `orbiter-only`, 20 rovers | 87.28% | 87.25% |
| `nights-off`, 20 rovers | 82.37% | 82.46% |
| `storm`, 10 rovers and 6 sols | 49.70% | 49.74% |

None of these refused a frame.

## Opposite ends

The two keepers of a backlog were then made to send different packs: the one with the higher token goes through their common packs backwards. No keeper leaves a pack to the other, as with the hash above.
In the staged test that takes the frames which cross twice from 20 of 40 to at most 4. **It lost all the same,** and is kept as [a patch](opposite-ends.patch).

These are short years of 36 sols, with disks of 40 GB and all their work. Each cell has the tasks on time of 12,670, and the frames refused of about 6,220. The last two seeds were not tuned on.

| Seed | 5a9f84ea | With [one limit on what a rover keeps](../bugs/mates-result-takes-two-days.md) | And opposite ends before the pressure | And under pressure too, in place of the shuffle |
| --- | --- | --- | --- | --- |
| 9101 | 6,861, 262 | 6,817, 279 | 6,815, 280 | 6,808, 292 |
| 9103 | 6,615, 295 | 6,693, 280 | 6,684, 276 | 6,625, 303 |
| 9201 | 6,243, 512 | 6,278, 505 | 6,197, 512 | |
| 9403 | 5,263, 559 | 5,452, 552 | 5,408, 564 | |

The patch refused 16 more frames in all, and had 136 fewer tasks on time. That is no more than an unrelated change moves a run, as the first two columns show, but it is no gain.
With 20 rovers in seed 9501, `tactical` and an `--eviction-storm` moved by +5 and -1 of 13,420.

**The wrong guess** was that bytes sent twice cost frames. By the first table, they are sent mostly before there is a runway, when links also stand idle, so sparing them may only add idle time. That was not traced again.
Under pressure each link has its own order already. Raw data for the first time fills three quarters of the links, so what is left to gain lies in the idle time of the first sols, and in the results.

## What is left

Rovers still refuse frames where the bound needs none. Results take a twentieth of the links, and could be spared them only by running every mesh beyond the team, in time.
Before there is a runway, both keepers take their backlog in the same order, and send about 20 GB twice.
`two_keepers_whose_links_are_short_send_different_frames`, in crates/sim/tests/sim/keeping.rs, is expected to fail by that: 20 of 40 frames cross twice while 20 wait.

# The swarm draws every command, and judges deletions from its own record

**Problem.** A review took three safety rules out together (the send order of holds, the fingerprints of deleted data, and "a pin holds
a release back"), and none of 210 seeds failed. Without "an open task holds its inputs back", none of 139 did. The swarm never unpinned,
retried, withdrew, repeated a put or used a name twice, and the audit excused every deletion under a released prefix.

## How the commands are given

| Option | Verdict |
| --- | --- |
| New blocks in the scenario format | Each is a feature for users, with a player on real processes and a manual. The format also refuses two plans with one name, and the audit rests on that |
| *Whims*: commands beside the scenario, which a node may refuse | Chosen. Clashing names lie in a pool that the audit knows only as packs, and the swarm keeps its own record of them. The cost: `--write` does not show whims |

Old seeds keep their cases, since tests and this journal rest on them. Seeds from 2000000000 on draw the new things.

## Where deletions are judged

In the audit, so that scripted tests and rehearsals get the check too. A hold counts if its node had not heard of the release.
That is the one thing that the simulator asks of the node. All else comes from disks and answers.
The check runs at the end, because a node's deletion reaches the audit before the acceptance that it made in the same step.

It has three excuses, each with a test of the nearest story that it does not cover (`crates/audit/tests/holds.rs`):
a full keeper (a full keeper cannot tell a dead rover from one with a pin), a hold that may have gone with its disk, and a node that was wiped after the release.
"Full" is 75% of `storage` with one more pack. That is looser than the core's rule, since the audit sees neither records nor arriving packs.
Only the last copy is judged. A deletion that leaves held data on one disk passes.

## What it found

| On | Finding |
| --- | --- |
| The core before sweeps and births | 9 of 251 wide seeds lost held data, and 2 brought released data back. So did the old seeds 18, 37 and 181, which had passed for as long as they existed |
| The first version of sweeps | A wiped lander's retracted token was read as "dropped for room", so no rover took a second copy of a released pack. Four seeds. Fixed |
| The book of names | Two or three landers that meet only through rovers never compare raw data that rests on one lander and a rover. Closed by [stems for undrained data](stems-for-undrained-data.md) |

Of 256 further wide seeds, two raised a false alarm: a seal now leaves out a frame that rotted before it was saved, and the audit knew only of lost disks.
It now allows that for a name which no two disks ever had. A wide seed takes 5.1 CPU-seconds on average, on a crowded machine, and the longest took 131.

## Wrong guesses

- **Random commands are not enough.** With sweeps, data goes only when two landers keep it, no node is dark or awaited, and the whole pack is released.
  Random cases seldom have all that. Two cases of five now have it by design (`purges`), with one node kept away to give a pin and a retry.
- **The first plants of `IgnorePins` and `IgnoreInputs` were not caught in 75 seeds**, and I blamed the cases. They left out only the hold, and the rescue of a
  marked pack then saved the data. Planted in both, they fail 9 of 50 and 25 of 53 seeds.
- **The absent node first pinned the names that other whims aim at.** Those are mostly inputs, which the others keep anyway. It now pins a tenth of all raw data.
  `DeleteUnswept` is still the hardest to catch: 1 of the quickest 43 seeds. `ForgetNames` fails 5 of 36.
- Tiny limits found nothing by themselves. They reach code: see the `cover!` marks.

## Seed 6

It took 110 CPU-seconds, against a mean of 1.5. It drew the block of 2,100 tasks, `verify`, wrong results on most nodes, and a policy under which every node runs every task.
So eight nodes each held some eight differing results of 2,100 tasks that could never be accepted, through a calm of 21 hours.

| Share | Where |
| --: | --- |
| 31% | Offering every pack to every peer once a minute, which is what `flood` is |
| 22% | Looking over the standing fetches of disputed results, about 1 ms a round |
| 19% | The swarm's own look for failed tasks, which built a full report of each |
| 9% | Recounts of invariants |

None is a cost bug of a real node: the whole is 0.01% of a core for each. The swarm's look now goes by runs of equal state. Under a policy that repeats work, the block keeps its
2,100 tasks, but only the 300 around the end of the first batch have inputs, which is what the block is there for. The seed then takes 34 s.
The rest of the swarm has a flat profile, mostly the beats of linked nodes that are idle.

Tests of planted bugs try the cheapest cases first. `evicting_on_a_stale_count_is_caught` fell from 167 s to 10 s by that.

## Seeds that still fail

Of 1,300 new seeds, these three show faults of the system. The first and the last [are closed](../bugs/stalls-after-restarts.md), and had other causes than those given here.

- A sound task fails for good if its only node crashes every minute for hours, and a planner has ever given it a `retry`, even before its first run. `must_put_off` then lets its retrial run at once. `corvid swarm --seeds 2000100415` shows it.
- Released raw data that nothing holds stays on one disk if a lander is wiped, and the other's only rover is over half full. `would_churn` takes the wipe for a drop. `corvid swarm --seeds 2000200289` showed it, until [drops were marked](../bugs/one-sign-for-two-histories.md#a-dropped-copy-and-a-lost-one).
- A home never calls a result final if it deleted it while the task was cancelled and released, and it was then accepted elsewhere and retried. `corvid swarm --seeds 2000200112` shows it.

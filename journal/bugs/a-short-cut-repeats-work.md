# A short cut repeats work

**Open.** A drill cuts off a rover that holds 1,000 tasks for 8 hours, and demands that under 0.1 slot hours of them be repeated. It plays seed 1.
That began to fail, with three tasks repeated where the bound allows two.

## The cause

A lander that was alone claimed the last three tasks, whose lease had ended. The rover was back by then, and those same tasks had been handed on to a neighbour.
The lander had not heard of it. A claim takes from the end of a range, and that hand-off had too. No lease was broken.

The release has the same fault. These are seeds 1 to 24, simulated:

| | be076b66 | c55aba9b |
| --- | --: | --: |
| Slot hours repeated on seed 1 | 0.04 | 0.125 |
| On all 24 | 67.7 | 64.3 |
| Seeds over the bound | 7 | 8 |
| On seeds 14 and 16, against about 18 for a plain lease | 20.2, 21.2 | 20.1, 21.0 |

So the drill passes by the luck of its seed, and on two seeds patience gains nothing over a plain lease. Those two were not traced.

## What was done

The drill is unchanged. The failure began with a status that a lander sent at once when some data first lacked [a third copy](../decisions/third-copies.md).
A status also tells a node's load, so it moves hand-offs. It is gone: the changed profile is still published at once, and neighbours have the count with the next regular status, within a minute.
Leaving out the profile instead did not mend the drill, and left distant nodes with a stale count.

**That restores the seed, and does not cure the fault.** Seed 14 is a test that is expected to fail. Claims that take another part of a range than hand-offs do were not tried.

# A short cut repeats work

**Partly open.** A drill cuts off a rover that holds 1,000 tasks for 8 hours, and demands that under 0.1 slot hours of them be repeated. It plays seed 1.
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

So the drill passes by the luck of its seed, and on two seeds patience gains nothing over a plain lease.

## What was done

The drill is unchanged. The failure began with a status that a lander sent at once when some data first lacked [a third copy](../decisions/third-copies.md).
A status also tells a node's load, so it moves hand-offs. It is gone: the changed profile is still published at once, and neighbours have the count with the next regular status, within a minute.
Leaving out the profile instead did not mend the drill, and left distant nodes with a stale count.

**That restores the seed, and does not cure the fault.** Seed 14 is a test that is expected to fail. Claims that take another part of a range than hand-offs do were not tried.

## The large repeats, traced

A model printed each claim of seeds 1 to 24, which repeated 74.6 slot hours at b518101f. The end of a range explains under 0.1 of those. There are two other causes.

**A slight doubt took the whole queue (seeds 17 and 21; partly fixed).** With a doubt of 0.24 and 18 hours left, the home claimed all the work that its market had sold to a shift of its neighbours, if that shift began within the margin.
Such a shift lasts for hours. The claimed work then filled the home's own shifts, so ten minutes later the neighbours' seemed free again. Within an hour nearly all was claimed.
Now only the part of a shift that lies within the margin counts. And work for which only a long shot has room is claimed early only if its holder is more likely lost than not.

| Slot hours repeated | Seeds 1 to 24 | 31 to 54, not tuned on |
| --- | --: | --: |
| Before | 74.6 | 61.6 |
| Only the part within the margin | 71.9 | |
| That, and long shots on more doubt | 65.3 | 54.2 |

`a_slight_doubt_does_not_claim_a_whole_queue_long_before_its_deadline` failed before. [The regimes](k17-dead-rover-claimed-too-late.md#six-hours-traced) were measured with both changes.

**The holder seems unaware of the plan (seeds 7, 14 and 16; open).** These are 51 of the hours that are left. The market makes none of their claims, so that rule is found by elimination. The rover was last heard of half an hour or more before the plan.
It learns of its tokens from a passer-by, which meets no lander for 8 to 15 hours. So the heirs take it for a holder that will never run them, and claim when the lease ends. Landers that hear of each other late each claim the same lots.

No heir can tell this from a rover that the passer-by never met, whose tasks would otherwise wait a day beside idle slots. To doubt the rule whenever any node that knows of the plan is silent would end it in a fleet of 60. That was argued, and not built.

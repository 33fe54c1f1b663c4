# A lander that was met once is no way up

**The problem.** Swarm seed 2000100654 reported released data as back. It had been taken for a false alarm: the data was rescued for a task, and landers that meet only through rovers "cannot" delete it again.
Seeds 2001000202 and 2001000390 left a clash of names unflagged. In all three, raw data lay on a rover for four days, beside steady links that led to a lander.

**Cause.** A rover [passes a stuck pack along](data-never-crosses-a-lander.md) only if it meets no lander that could take it. It judged that by its profile, which lists every node that it ever met.
The other rule, for a peer that drains three times sooner, does not fire along a chain, where the next rover is only a little nearer.

**Fix.** A link whose mean wait is over the `silence` does not count. All three seeds pass, with their checks unchanged. A rover with no news of any lander still counts them all, so that a team in a long cut does not move its backlog about.

**A wrong guess.** I first looked for the missing flag in the stems. A print of each node's tokens showed that one copy had never reached a lander.

**Not measured:** the effect on thirty-sol runs. Until a link has been gone for one `silence`, the data still waits.

## A slow repair

Seed 2001000859 ended a calm of 15 hours with a saved pack on one disk. Its lander met only a rover, and repaired three packs every 20 minutes under the swarm's small limits.
A pack that has two keepers stays awake for that long among rovers, and one that had just been repaired counted as such. The wait now follows from what it had when it was woken, so it is a minute.

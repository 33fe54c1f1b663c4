# Leases without a shared clock

A cut-off rover's tasks may be claimed only after its lease has ended, as that rover times it. Clocks
drift, wall clocks get reset, processes pause, and a node can come back on an old disk without knowing.
The rules are in `crates/ledger/src/ledger/clocks.rs`.

## The choice

A lease ends at a reading of its writer's clock, which belongs to one start of one node and counts
through pauses. Everyone else keeps only a lower bound on that clock: the last reading heard, plus
local time since, less twice the drift. Every delay, restart or lost disk can only make the bound lag,
so a fault can make a claim late but not early.

A handoff does not move the end. The giver also writes it on the receiver's clock, as its lower bound
on that clock plus the time left, less drift. So each holder's idea of the end is no later than the
writer's, and each claimant's is no earlier. A giver that has restarted has no upper bound on the old
clock, so it writes nothing, and the receiver runs the task with no time left to show.

## What else was tried

The rates were measured on random simulations of a prototype, before the build. The steps are the
shortest failure that the model check now finds when the real rule is weakened that way.

| Design | What goes wrong | Prototype runs | Steps |
| --- | --- | --- | --- |
| A handoff carries "time left" | It waits in a socket, and the lease grows | 205 of 5,000 | 4 |
| A restarted giver estimates what is left | A lower bound on the clock overstates the time left | 52 of 5,000 | 4 |
| A restart frees the node's own leases | It may have handed the token on and forgotten | 2,127 of 3,000 | 2 |
| Wait out only the winning claim | The loser is cut off and still running | 4,068 of 5,000 | 9 |
| A clock that stops in a pause | The holder thinks it has longer than it does | 3,501 of 5,000 | 3 |
| Bounds are not kept on disk | A node that keeps restarting never claims | 2,231 of 3,000 | 1 |
| No allowance for drift | A fast clock claims from a slow one | not tried | 3 |

Renewal by the holder was left out. A node that has not heard of the renewal would claim under it.

## The model check

`crates/core/tests/models/leases.rs` gives three nodes the real `Clocks`, with 10% drift so that a few
ticks stand for days. The steps are gossip, handoffs, claims, one delayed message or disk backup, and
restarts on an intact, old or empty disk. The model knows true time. It checks that no claim precedes
the end of a lease that the claimant knows of, that no holder's `time_left` reaches past the true end,
and that a lone node which keeps restarting can still claim.

| Minter's clock | Ticks | Other steps | States, all visited |
| --- | --- | --- | --- |
| slow | 4 | 4 | 2,593,564 |
| fast | 4 | 4 | 2,729,049 |
| slow | 7 | 4, after the third tick | 5,558,642 |
| fast | 7 | 4, after the third tick | 5,558,207 |

Four steps are few, so 40,000 random walks of 72 steps were run as well. Counts are from
`CORVID_DEEP=1 cargo test --release -p corvid-core --test models -- --nocapture`. The real rules did
not fail.

## Limits

- Two groups that cannot talk may both claim an ended lease. Both run the task, and the votes pick one
  result.
- A bound gains nothing while its node is switched off, or after the last time it was written to
  disk. A lone node therefore claims later by its downtime, until a peer gives it a better bound.
- A clock that drifts by more than the fleet's `max_drift_ppm` can claim early by the excess, less
  the 5-second margin. That costs a duplicate run, never a second accepted result.

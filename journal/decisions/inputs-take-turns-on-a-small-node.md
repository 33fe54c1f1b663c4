# Inputs take turns on a small node

This closes [a small node stands idle](../bugs/small-node-idles-between-tasks.md), and what was left of [a displaced input](../bugs/displaced-input-not-fetched-before-cut.md).

## The idle node

Twelve tasks of a minute, each needing most of the disk, took 83 simulated minutes. The test allows 60.

**The wrong guess** was that the whole delay came from copies that a running task reads. A trace of which inputs were on the disk showed that the first task began only after 33 minutes.
All 36 inputs were asked for at once, and three came at a time. Each had to be fetched and driven out before it was known as displaced, and so took turns.

| What a node does with an input that has no room | Minutes |
| --- | --: |
| Refuses it | 83 |
| Puts it off, if only running tasks keep it out | 66 |
| Puts it off also if fetches under way keep it out | 162 |
| The same, and counts it as displaced | Under 60 |

Putting off alone only has inputs drive each other out sooner, as the earlier page feared. But a pack that was offered is known to exist, and so is its size. That is all that taking turns needs.

**Not built:** telling peers of less room while a task reads. That figure also decides where guests and work go, and the trace showed that it would have left the first 33 minutes.

## The input out of reach

Displaced inputs shared the spare room in the order of their tasks. Those with a keeper in reach now go first. The others still get what is left, since a peer may have them as cache.
An input that has come is no longer spare room, so a change of contacts drives nothing out.

Both tests of known issues in `crates/sim/tests/sim/cramped.rs` are now ordinary ones.

# What to keep on a full disk

Copy tokens decide what a rover may delete. Two choices are left: in what order it deletes, and how
much it keeps for others. All figures are simulated, by the drills of
[bench/](../../bench/README.md#drills).

## The order

The mean share of reads that missed, over nine mixes of skew and changing popularity:

| policy | tuning seed | three new seeds |
| --- | --- | --- |
| oldest first (`fifo`) | 51.5% | 52.2% |
| least recently read first (`lru`) | 49.1% | 50.0% |
| the same, and each doubling of reads counts as 12 h of recency | 48.9% | |
| as 6 h | 48.7% | |
| as 3 h (`frequent`, chosen) | 48.3% | 49.3% |

The first guess was 12 h. It is best while the same libraries stay popular (42.6% against 45.8% for
`lru`, at a skew of 1), but loses to `lru` when they change every 6 h (59.4% against 56.4%). The
gains are small. The order matters less than in an ordinary cache, because a node keeps the inputs
of the tokens that it holds, whatever their age.

Those rows are for three rovers. With twelve, on three further seeds, `frequent` kept its lead only where
popularity stays and the skew is 1 or more, and `fifo` won five of the nine mixes. That cannot happen in a plain cache, and
the fault was the drill's. Its lander had slots and every library, and ran 15 to 31% of the reads, each of which
counted as a hit. Under `fifo` it ran more of them in every mix (1,340 of 4,320 against 987, at a skew of 1). With no
slots on the landers, `frequent` beats `fifo` in all nine mixes, with a mean of 47.8% against 51.0%. The table above
has the same fault, so the 3 h was tuned on a flawed measure, and was not tuned again.

## Room for guests

`corvid gen --eviction-storm --seed 2` refused 123 frames, on two rovers. Each had a disk of
16.64 GB, and about 15 GB of its own frames that it could not delete. One refused 0.41 GB while it
kept 0.66 GB for others, and the other 0.09 GB while it kept 1.14 GB. So the refusals were
avoidable. A rover keeps room for two days of its own data, but that reserve was capped at seven
eighths of the disk.

| most room for guests | refused | saved at the end | tasks on time |
| --- | --- | --- | --- |
| an eighth | 123 | 91.0% | 344,772 |
| a thirty-second (chosen) | 0 | 86.3% | 339,779 |

A refused frame is lost for good, and an unsaved one only if its rover is lost too, so the reserve
wins. A disk too small for two days' data still offers an eighth, since no reserve can protect it.

## A token for a cached copy

The storm with twelve rovers refused one item. A rover checked its room before it fetched a pack to
keep, but not before it took a token for a copy that it had already, or had asked for. Now it does.

With six rovers the storm refused 32 items. That was a fault of the drill: two copies of the maps
and the raw data come to 12 GB, which six disks of 2 GB cannot hold.

# Filing finished work, and flying the year

Most of what this page leaves open is closed by [level cost beside nodes that nobody retires](a-year-beside-the-dead.md).

## The problem

Memory, CPU, a start and a contact should cost what is open or new. In 0.4.0 a real rover with 32,000 finished plans had 232 MB and took
23 s to start. A rover that was switched off every night never folded or abridged, and handed old clocks back and forth with its peers.
A plan whose input never came was compiled again in every round of chores.

**The rule does not hold yet.** Finished plans are mostly dealt with. [What the flights show](#what-the-flights-show) has the rest.
All times are from a host with two to three times as many busy threads as cores, one run each.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Keep finished plans packed in memory | Their bytes alone are 200 a plan at the least, and the detail of accepted tasks would stay. |
| Leave the records as they are, and skip them at a start | A start checks every row, and 200,000 plans are 600,000 rows. |
| Page shards by a hash of the key | Every lookup of a key that does not exist reads a page, and open plans make many. |
| An ordered index of prefixes on disk | It would be level. But every new name asks who makes it, at several queries each. |
| Volumes of 16 kB with a card for each dossier | **Chosen.** The cards say exactly what is filed, so nothing is read in vain. 32,000 plans are 300 rows. Memory still grows, slowly. |

A card and its dossier share one record, so damage cannot leave a node believing in a plan that it has lost. A volume is never rewritten:
a shard's own record or a later volume overrides it, and it is deleted when nothing in it is current.

The argument for safety is that a filed plan is a plan for which a start has nothing to do. So only *plain* cells are filed. A skipped task
is not plain, because a start works out from it which names are late, and that is not stored. Batches are filed apart from their plans
because, as [the earlier page](collapse.md) found, large plans seldom finish. The swarm's small limits file after a minute.

| Finished plans on a real rover | First answer | Peak before any contact | Peak after two |
| --- | --- | --- | --- |
| 32,000 in 0.4.0, as measured earlier | 23 s | 232 MB | |
| 8,000 | 0.09 s | 39 MB | 53 MB |
| 32,000 | 0.22 s | 50 MB | 90 MB |
| 80,000 | 0.69 s, of which 0.21 s CPU | 68 MB | 149 MB |

These are second starts, after one that filed the plans. By extrapolation 200,000 take 113 MB and 0.5 s of CPU, against an aim of 64 MB.
By arithmetic about half of the 380 bytes a plan are its findings in the panel's terms.

[Later figures](starting-on-an-old-store.md) replace these.

## Abridging did not earn its place

| 20 rovers at the reference load, after 6 sols | With abridging | With filing |
| --- | --- | --- |
| Runs of tasks in a lander's memory | 11,454, and 1,700 more each sol | 4,595, level |
| The same on a rover, after 5 | 4,186 | 5,095 |
| That rover's heap | 9.2 MB | 9.4 MB |
| Metadata | 384.4 MB | 384.9 MB |
| On time | 372,378 | 372,346 |

On rovers that are off at night it did nothing: 3,607 runs at sol 30, against a lander's 3,603. And it made a rover's old batches differ from
a lander's for good, which defeats any comparison of digests. Deleted with it: recalling, `renew_forgotten`, the parting shards,
`facts_new_in`, `Closing`, folds of tasks, and the audit's cache of compared pairs.

The price: a batch with one task that is never accepted now keeps its detail on rovers too. There are still four ways to leave memory, and not one.

## The small walls

- **Clearing up.** What the disk held counts as quiet, so a node files and folds in its first round of chores.
- **Clocks.** The first idea was to refuse old clocks on hearing them. But a start hears its own saved clocks that way, and would lose those that
  leases name. Dropping them more often fails too, since neighbours drop at different times. So a spent clock is not passed on.
- **Inputs that never come.** Chores only wanted the plan's blocks, so a plan that dozes keeps those. Such plans also take turns, eight a round.

With filing, these took sols 41 to 50 of a year in 120 sols from 9.2 to 3.2 CPU seconds each. They were not measured apart.
The turns, rests between surveys of pages and between retries of held packs, and the narrowing below together took sol 120 of the full year
from about 5.5 to 5.0, which is within the noise.

## The first contact

Both sides already make a list. Comparing digests of slices of *those lists* needs no state in the ledger and no argument about scopes or
cursors: a line is struck out only if both have it. With 300,000 equal shards the exchange takes under 63 kB, and took over 2.8 MB.
The list is still built, so CPU and peak memory are not helped. Nothing is remembered over a cut.

A real rover with 80,000 plans still exchanged 7 MB with two peers after a restart. It was a witness, so its restart changed the term, and the
terms were 1.2 MB. That fits, but the bytes were not counted by kind. Leaving finished plans out of findings changes what makes acceptance safe, and was not tried.

## What the flights show

None had `awake`. All audits were clean. [The measurements](../../docs/measurements.md) have the year.

| The full year of 15 nodes, stopped in sol 172 | Sols 30 to 59 | Sols 120 to 149 |
| --- | --- | --- |
| On time, of the ceiling | 99.8% | 99.1% |
| CPU a sol | 3.3 s | 6.9 s |
| Heap of a rover, lander, archive | 5.8, 5.7, 2.0 MB | 10.7, 9.7, 7.1 MB |
| Mean and worst rejoin | 7.0, 31 kB | 8.3, 82 kB |

- **Each start leaves two folds, and each release a shard:** 25 records a sol here, which every start loads and every first contact digests.
  Filing released series and spent releases is the next step.
- **A lost rover stops the sweeps.** From sol 100 a lander keeps 500 more items each sol, and releases name ever more starts.
- **A lost rover in a standing plan** leaves every later repeat unfinished, so none is filed.
- **An archive that finds the other overdue** passes all its packs through memory, released ones too. With packs of one item that was 80% of a
  run's CPU, until the packs awake were capped at 1,000. It was then 18%.
- **After the home is lost, work is late and raw data is refused.** With two rovers and no archives, stopped in sol 454, months fell from 99% to 56% and 18% of the ceiling.
  A guess is that the team's thin link to its second lander cannot carry its frames, which the ceiling ignores. It was not traced, and the flow bound was not run.

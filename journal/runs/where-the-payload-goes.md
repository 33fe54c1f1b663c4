# Where the payload goes

This goes on from [payload, and urgent results](../decisions/payload-and-urgent-results.md). **The aim of 3.5 times the raw data is still missed, and nothing was changed.** All figures are simulated, one run each.

A trace of every pack that crossed a link in `reference`, seed 9101, accounts for its 1,876 GB. That is 3.84 times the 489 GB of raw data, and 165 GB over the aim.

| What crosses | GB | Times the raw data |
| --- | --: | --: |
| Raw data to its second rover | 436 | 0.89 |
| To its first lander | 477 | 0.98 |
| To its second lander | 462 | 0.95 |
| Saved raw data that another rover takes over | 200 | 0.41 |
| Raw data as cache, for tasks that run elsewhere | 74 | 0.15 |
| Results, of which 26 GB are made | 163 | 0.33 |
| Shared inputs: 0.9 GB for most nodes | 52 | 0.11 |
| Not in the trace, such as unfinished packs | 11 | 0.02 |

The first three rows are the price of saving data at its first contact. Of a result's 6.3 crossings, 2.8 are to keepers. The other 91 GB are cache, on the way home or to a rover that awaits it, and spares against a cut.
Ending all of those would give 3.65, so the aim cannot be met without the fourth row.

## What was tried on that row

[The trial](third-copies-wait.patch) lets a rover wait for 36 hours, and not 12, if it has ample room and no runway, meets a lander, and misses none. Unlike the earlier patch, it still spills to idle links.

| What waits | Times the raw data | Free for its maker to delete, at the end | On time in [eight sols with no loss](../decisions/a-teams-runway.md) |
| --- | --: | --: | --: |
| Nothing (chosen) | 3.84 | 99.9% | 97.4% |
| The third copy that frees the maker | 3.71 | 98.5% | 96.1% |
| Also the hop to a better placed rover | 3.68 | 98.0% | 96.2% |

In `reference`, both save data as soon and have as many tasks on time. But they lose over a point where a team is behind, and the limit is 0.3.
In `thin` the second saves 250 of 1,101 GB. There, the data that is saved falls from 96.4% to 95.5%, and what its makers may delete from 68% to 22%.
So these hops are waste only in hindsight, on a sol whose links turned out to be ample.

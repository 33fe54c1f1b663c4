# Two alarms of random loads

Testers that are models saw both on real nodes of 0.7.0, and traced neither. Neither turned out to be a loss. The host was busy in all runs here.

## A deletion left one other copy

**Seen** in six runs of `loads/evictions.py`. Its checker heard of deletions from inotify, and read the other disks up to seconds later. It also missed files that came and went, and holes that were punched.

**Now** [the kernel holds each node](../../tests/bugs/loads/deletions.py) at every call that can destroy stored bytes. The checker reads all disks just before and just after it, and counts a copy only if every byte is there both times.
Deletions are put in a row by that, but the nodes still decide on them at once.

| Build | Runs of `SEED 90 basins large ops loss` | Deletions of unreleased data | That left under two copies |
| --- | --- | --: | --: |
| 0.7.0 | Seeds 11 to 14 | 4,294 | 0 |
| With the planted bug `EvictOnStaleCount` | Seed 11, for 30 seconds | 261 | 7 |

So the alarm goes with the lag. That is evidence and no proof, since the six runs cannot be replayed. The deletion of an unsaved copy that seed 11 once showed did not come again.
Seed 14 fails as "unsettled", on 0.7.0 and in one run since: the nodes' lists of keepers once took over 15 seconds to match the disks. They did in the end, and no dataset was short of copies. That was not traced. The checker reads the disks before it asks the nodes, while packs move.

## Results were unreadable on their homes

**Seen** again with `loads/power_cuts.py 77 90 btrfs`: 38 of 92 results on 0.7.0, and 13 of 57 and 0 of 48 on 5a9f84ea. A longer run had 49 of 115.

**Traced** in that run. All 49 were accepted, and had the rover as their home. The two that were looked up had been made on the rover, and both landers kept them. After a fetch, all 49 could be read there.
The load fills the rover's file system, and the rover then deletes delivered results that two other nodes keep, as the manual says. The load read with `GET /v1/data`, which fetches nothing, while `corvid get` does.

**Wrong guess.** The full landers had nothing to do with it: one run showed it with 50 MB free on each.

**Fix.** The load asks for its results before it reads them. One run since had all 68.

**Left.** `why` says of such a result that "results are sent to this node", though it will come only on request.

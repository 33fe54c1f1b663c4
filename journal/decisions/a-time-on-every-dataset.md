# A time on every dataset

## The problem

In a model's trial as a planner, neither `ls` nor `lineage` had a time. So data could not be found by when it was taken, or labelled for an archive.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
| --- | --- |
| An attribute | Results have none, and a repeated put with another attribute is refused |
| A field in the task's cell | No two cells would be equal, so they could not be kept as runs. Raw data has no cell |
| One time for each pack | Out of contact a pack stays open until it is full, which can take hours. Restarts and salvage also move items to new packs |
| The minute of each item | A sol's minutes are longer than Earth's, so a search from `06:00` would miss data of 06:00 |
| **The second of each item** | The wire's codec sends a number as its difference from the last, and a pack's items are in order of time |

The time lies beside the item's origin, and not in it, because equal origins are how a node knows a repeated put. It is in no hash,
roll or page of the book, and does not count towards a manifest's limit. Three new variants encode it, so old records are read as they lie.

A node whose clock has been reset gives no time until its neighbours outvote it. A clock that is wrong in another way gives a wrong time, which stays.

## The cost

One run each of `corvid gen --rovers 20 --sols 1` in `corvid sim`, with 66,700 tasks and 39,448 raw items:

| | without | with |
| --- | --: | --: |
| Manifests on links | 27.66 MB | 28.31 MB |
| All metadata on links | 57.05 MB | 57.63 MB |
| Tasks on time | 64,241 | 64,241 |

By its encoding, an item takes up to 6 more bytes on disk in a mission's first eight years. A search by time reads the manifests of the stowed packs under its prefix, as one by attribute does.

## Not built

Times are mission times. An archive gets UTC by adding `mission_epoch`.

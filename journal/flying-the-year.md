# Flying the year

[Another page](a-year-beside-the-dead.md) has what was changed to keep the cost level.

## Why the months after the lander's loss are late

In `gen --regime year --sols 120`, months fell to 87% and 73% of the ceiling. The guess was that nodes still counted on the dead lander. That was mostly wrong.

| The audit's cause | Tasks | What it was |
| --- | --: | --- |
| home lost | 1,067 | A wrong label. Every late task of a repeat that had yet to be made got it. 63 are left, and most of the rest had no path |
| token elsewhere, lease wait, no slot, upstream | 1,688 | [The runway rule](a-teams-runway.md). The lander's team is short of links for good, so its rovers put every mesh off, with idle slots |
| votes | 254, once relabelled | Sleepers in the witnesses' seats. 32 are left |

One place did count on the dead: every later repeat kept the lander as a home, so none of its results could ever be released.

| Meshes on a rover that is short of links | Months 3 and 4, of the ceiling | Raw items refused | CPU a sol in month 4 | A rover's heap at the end |
| --- | --- | --: | --- | --- |
| Put off, as they still are | 86.1%, 75.4% | 497 | 5.9 s | 4.5 MB |
| Run | 93.4%, 82.4% | 540 | 3.1 s | 1.8 MB |

The two heaps were weighed at different times after a start. A mesh is a twentieth of its frame. So 43 frames, or 0.2% of all, would buy seven points.
The rule stays, because raw data cannot be had again. A fleet that values results more has no setting for that.

The ceiling takes links for unlimited, and counts the tasks of frames that are refused. `tools/flow_bound.py` finds that no frame need be refused in 120 sols,
and 948 of 23,571 GB in 669, which is 4,626 frames. Each costs at least its mesh and a tenth of a hazard map.

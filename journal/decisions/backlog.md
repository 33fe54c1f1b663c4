# Which packs a backlog sends first

## The problem

A simulation of thirty sols at full size refused 774 of 3.5 million raw items at `b7b4b17`, and none at an earlier commit. The
report did not say where, so it now has `raw.refused_by`. A run takes an hour, so the search used a cut of the scenario: rovers
31 to 45, in sols 7 to 22. All figures here are simulated.

Rovers 36 to 40 make 41 GB a sol, and their contacts with all other nodes can carry 44 GB a sol over their worst ten sols. The first
guess was that the team simply lacked links. Counting what left it showed that a third of its links' room went elsewhere:

| Of 718 GB that the team's outward contacts could carry | GB |
| --- | --: |
| The first exit of its own raw data | 463 |
| Its own raw data again, after a neighbouring team already had it | about 70 |
| Results | about 70 |
| Packs that a contact's end cut short | about 25 |
| Other teams' raw data | about 24 |

A pack has two keepers, and each sends its copy towards a lander. Packs went in order of age. So a rover spent a short contact on
a pack whose other keeper was already outside the team, while packs with both copies inside it waited.

## Options

The measure is the data that the team may not delete, and the least room that any of its rovers had.

| Order within a priority | GB at sol 18 | GB at sol 21 | Least room, GB |
| --- | --: | --: | --: |
| By age | 176 | 249 | 11.3 |
| Packs with a better placed keeper last | 151 | 244 | 11.8 |
| By the other keeper's delay to a lander, always | 113 | 227 | 14.3 |
| The same, once a quarter of the disk waits to drain | 145 | 238 | 11.9 |
| The same, once an eighth does (chosen) | 124 | 229 | 14.2 |

Ordering by delay always was the first choice, and it failed two drills. Tasks read frames in the order in which they were
made, and that order was lost. Over 24 seeds of the dead rover, late tasks rose from 1,484 to 2,086. With the threshold they are
1,484 again, and the drills pass unchanged.

On another team, rovers 16 to 20, the peak fell from 222 to 156 GB. With 12% more data the first cut still refuses nothing, and
its least room is 5.9 GB.

## The price

The reference survey's shortfall rose by 0.8%, which is 0.01% of the tasks:

| Seed | 101 | 102 | 103 | 104 | 105 | 106 |
| --- | --: | --: | --: | --: | --: | --: |
| Short, before | 9,059 | 3,722 | 2,174 | 9,393 | 9,703 | 10,584 |
| After | 9,091 | 3,717 | 2,176 | 9,525 | 9,716 | 10,749 |

Raw data cannot be made again, so the room is worth more.

## The wrong team

The cut never refused anything, even at `b7b4b17`, where its least room was 8.8 GB. That should have ended the theory. With this
order the full run refused 930 items, and their cause was [another rover's long cut](full-nodes.md#a-cut-that-outlasts-the-silence). The order stays for the
room that it gives a team that is short of links.

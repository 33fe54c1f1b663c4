# K10: one file became two plans

It was a known issue with a warning. Testers that are models saw it happen by itself under load, and
[with all links up](far-rover-doubles-known-plan.md) in a large fleet.

**Cause.** A plan's id covers its first witnesses. A node chose them by its forecast, its past contacts, who was silent and who was
retired. Two nodes could differ, and each plan then accepted its own result.

**Fix.** They are those that the file names, or else the first four of the fleet file. What a node has seen can add advice or
[refuse the plan](retired-witnesses-block-plan.md), and never changes the id. The old choice survives as the `witnesses` line that
`submit` prints. With more than four landers the first four now open their term before there is a plan, as each basin's do.
Stored plans keep their ids, and a file that is submitted again still finds its stored plan.

**K2** (swarm seed 62004319) had the same cause. A rover picked itself and three neighbours, two of them dead, so no term could
open. The fleet's panel has a term from the start, which replaces its dead. I scripted the case and did not rerun the seed.

**Options that lost.**

- Keeping each basin's panel: it comes from the forecast, which is not in the fleet file and can be replaced.
- Choosing a team by the file's `near` or `nodes`. That gives one id, but the fleet file does not say who meets whom. A plan at a
  lander with `near` on every rover would get four rovers and a panel with no term yet, which is K2 again. I did not measure it.
- Passing over retired nodes: two nodes may have heard of different retirements.

A fleet that began with fewer than four nodes [needed a fix of its own](growing-fleet-splits-plan.md).

**Tests.** In `sim/tests/sim/first_witnesses.rs`, `one_file_is_one_plan_on_both_sides_of_a_cut_and_the_team_is_told_what_to_add`
and, for K2, `a_rover_whose_neighbours_have_just_died_still_has_its_plan_accepted` failed before. Four tests asserted the old
choice. Two cut-off teams (`scheduling.rs`, `terms.rs`) now name their witnesses. Two others (`terms.rs`, `nodes/names.rs`) now hold the
advice to what they held the choice to, and the last requires one id where it required two.

**Cost.** Simulated once each, with seed 41 and one sol. The new build has other fixes of the same day. "On time" is a share of what
the contacts allow.

| Scenario | Build and witnesses | On time | Late for votes | Median wait | Metadata |
| --- | --- | --- | --- | --- | --- |
| `cut-off-teams` | a728b13 | 98.9% | 0 | 5.3 h | 199 MB |
| | New, none named | 94.0% | 9,080 | 5.3 h | 197 MB |
| | New, the teams name `rover-{1..4}` | 98.9% | 0 | 5.3 h | 197 MB |
| `--rovers 360 --groups 10`, six basins | a728b13 | 100.0% | 0 | 0.8 h | 528 MB |
| | New, none named | 97.6% | 1,210 | 7.6 h | 961 MB |
| | New, each basin names its own | 100.0% | 0 | 0.8 h | 581 MB |

So a fleet of several basins should name witnesses in its plans. Otherwise every plan is crossing, and waits for the first basin.

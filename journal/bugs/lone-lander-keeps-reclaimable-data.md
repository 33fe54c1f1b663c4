# A lone lander calls released raw data reclaimable, and keeps it

**Open.** A tester that is a model saw it in [the record](../runs/record-of-0.6.0.md), and took the check `sweeps_end` for wrong. A second model found that the manual promises
the deletion, so the check is as it was. No fix has been tried, and nothing is lost: the data goes when its room is needed.

**Cause.** With one lander and no archive, a rover never gets its second acknowledgment. A mark would leave it short for good, so the lander files the pack as `Undrained`, and does not sweep it.

**Likely fix.** Let the lander drop its copy without a mark once the sweeps end, as it does for room.

`known_issue_a_lone_lander_deletes_what_it_calls_reclaimable` shows it.

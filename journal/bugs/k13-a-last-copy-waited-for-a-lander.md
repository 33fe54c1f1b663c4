# A last copy waited 29 hours for a lander (K13)

**Found by** a developer that is a model, in [simulated runs](../decisions/overdue-keepers.md#what-it-gains-and-costs). All figures here are simulated.

**How it showed.** In `corvid gen --sols 1 --regime home-lost --seed 3`, packs that the destroyed lander had kept stayed on one disk for up to 29 hours, and 26 still were at the end.

**Wrong guess.** That their last holder was cut off. `rover-48` had 142 contacts in those 29 hours.

**Cause.** While a keeper is overdue, the other one asked no rover for a further copy if its mean wait for some lander was under six hours. Nothing bounded the real wait.
`rover-48` did meet `lander-2`, nine times, but mostly for about 90 seconds, and further copies are only fifth in a contact's order. Its teammates were never asked.

**Fix.** A rover waits for a lander only until the other keeper has been missed for those six hours.

**Test.** `overdue::a_rover_with_a_last_copy_waits_only_hours_for_a_lander_that_it_usually_meets`, which failed before.

| Run | Packs on one disk at the end | Their wait, p99, h | Link bytes, GB |
| --- | --- | --- | --- |
| `home-lost`, seed 3 | 26, now 0 | 23.8, now 8.1 | 2,033, now 2,052 |
| `home-lost`, seed 2 | 0 | 17.5, the same | 1,957, the same |
| `lander-lost`, seed 1 | 0 | 14.0, now 10.3 | 1,983, now 1,984 |

**Other long waits** are unchanged:

- A lander waited 10 to 13 hours for its next contact with the third lander. It shares a large part of all data with the lost one, and copying that to rovers would
  [take the room of new data](k1-second-copies-crowd-out-raw-data.md). It turns to them once its mean wait has grown to six hours.
- One rover took 17 hours to turn to a teammate. It met no living lander in that time, so its team was probably cut off, and missed nobody. That was not checked.

# A mate's result took a rover's two days

**How it shows.** A tester that is a model had a rover take the second copy of a mate's large result. It then had room for 18 hours of raw data, and not 48. 0.7.0 has it too.

**Cause.** [The limit on results](results-take-rovers-two-days.md) went by who asked for room, and covered only outputs. But whatever has no two keepers elsewhere gets a token on arrival, and then cannot be deleted.
A test of every errand found more ways in. Each cell has the megabytes of raw data that a rover then took, of its 1,600:

| A mate's 2,400 MB came as | 2 results | 24 results | 2 frames | 24 frames |
| --- | --: | --: | --: | --: |
| Second copies | 860 | all | all | all |
| Deliveries | all | 160 | | |
| Inputs, fetches or pins | 860 | 560 | 860 | 60 |

The deliveries had the limit, but each was judged alone while the others were still arriving.

**Fix.** One function, `room_to_keep`, limits every pack that could not be deleted again. Results must fit beside the two days, or in the share for results, which now counts those that are arriving. Raw data must fit beside the whole reserve.
A copy that two other nodes keep is not limited, and takes no token beyond the limit.

**Tests,** in crates/sim/tests/sim/reserve.rs, and both failed before: `nothing_that_comes_from_a_team_mate_takes_the_two_days` and `an_input_that_was_turned_away_comes_once_it_is_saved`.

**Cost.** A rover that is down to its reserve gets no unsaved input until that is saved elsewhere. Its task is handed on, or waits if it is tied to the rover, and so does a `get`. A large result stays unsaved in a full team.
In simulation, tasks on time went from 12,697 to 12,703 in an `--eviction-storm` and stayed at 9,657 in a `storm` (seed 9501). Four [short years](../decisions/what-a-short-team-sends.md#opposite-ends) moved by -44 to +189 of 12,670.

**Weighed, and not built.** An unsaved input could come without a token, and make way later. But if its maker is lost meanwhile, that deletes the last copy.

**What still takes the two days,** on purpose: the raw data of a mate that is shorter of room, one pack that crosses or is repeated, one output that needs a nearly empty disk, and cache that becomes one of the last two copies when a keeper is lost.

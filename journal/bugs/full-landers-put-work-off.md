# A team beside full landers put work off

A model saw it in the simulator, as it restored [an eased check](four-eased-checks.md). Full landers are meant to put no work off.
With a second plan that begins after 70 hours, the team reported a runway from round 43 on, which is its sign for putting work off.

**Cause.** A rover took its links to be what was short unless nothing at all had left it for the `silence`. But a full lander still takes a little, in the room that it keeps for results.
Here a few frames left after 47 hours, and some results after 78.

**Fix.** A rover also counts no shortage of links while every lander or archive that it has met in half the `silence` offers under a twentieth of its disk, and it has met no relay.

**Test.** `runway::nor_do_they_if_a_plan_begins_late`, which was expected to fail. Its last line, which had never been reached, asked that a late result be saved.
The landers keep 15 MB for 32 MB of results, and the rovers are full, so it now asks that the task has run.

**Cost.** A team whose links are short too learns that only three days after the landers have room again.

**`why` said "waits for a free slot"** of work that a rover [leaves until a long cut ends](../decisions/what-a-short-team-sends.md). It now asks the policy, and names the cut.
`the_results_of_repeats_cost_a_rover_no_frame_in_a_storm` checks that. Other nodes cannot know it, since the rover is cut off.

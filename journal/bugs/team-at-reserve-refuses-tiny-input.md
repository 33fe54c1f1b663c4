# A team at its reserve refused an input of two bytes

A tester that is a model found it on real nodes, with [a script](../../tests/bugs/team-at-reserve-refuses-tiny-input/README). [The limit on what a rover cannot delete again](mates-result-takes-two-days.md) had caused it, and no release has it.

**How it showed.** After three days of a cut, two rovers had 27% of their disks free. A task that read a small table of one and a frame of the other ran on neither.

**Cause.** Unsaved raw data that a rover asks for had to fit beside its whole reserve, whatever its size.

**Fix.** It now has an overdraft like that of slight results: a 160th of the disk, of which each may take a sixteenth of what is left. The sum is counted until there is room again, or the node restarts.

**Weighed, and not built.** The share for results is eight times as large, but results count only themselves against it, so both together would take a twentieth of the disk from the two days.
A limit by the free room alone needs no count, but refuses all once the rover's own frames have gone into the reserve, as they had here.

**Test.** `slight_inputs_reach_a_rover_that_is_into_its_reserve_but_their_sum_is_bounded`, in which none came before.

**Larger inputs** now lie in [the passage](../decisions/the-passage.md), where they and results count against one share. `unsaved_inputs_and_results_share_the_room_beside_the_two_days` failed before.
The first test's bound rose with that, from a 160th of the disk to a 32nd. So it now offers four times as much, and also checks that the two days are left.

**Left.** A task still waits if each of two rovers at their reserves has an unsaved input of over a 40th of the other's disk. Raw data comes first there. `an_input_that_was_turned_away_comes_once_it_is_saved` shows the wait and its end.

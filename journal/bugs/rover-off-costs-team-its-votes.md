# A cut-off team accepted nothing if one of its rovers was off as the cut began

**Found by** a tester that is a model, on real nodes. One rover of three was off for ten minutes, and the team's cut began meanwhile. Its own plan then stayed `saved`.

**Cause.** `choose_members` gave the absent rover's seat to a second lander, after one minute where links are steady. With two rovers and two landers, neither side of the cut could accept, or open a term.

**Fix.** A rover keeps its seat in its team's term for about two hours. Keeping it until it was overdue [left other teams waiting](team-waits-for-rovers-that-left.md).

**Test.** `a_team_accepts_though_one_of_its_rovers_was_off_as_the_cut_began`, in crates/core/tests/nodes/absences.rs. It failed before the fix.

**Cost.** The seat of a destroyed rover is replaced later: after between one hour and the fleet's `silence`, by how long rovers have been away before. `retire` replaces it at once.

**What it leaves.** A rover that has been away for longer as the cut begins has lost its seat, and a team of three then still waits. `known_issue_a_team_accepts_though_that_rover_was_off_for_hours` is expected to fail. Never replacing it would leave the term unable to bear the next loss.

## Why no length serves both

Both extremes were built. With the seat kept until the rover is overdue, that test passes, and the team's last rover [waits for two that left hours apart](team-waits-for-rovers-that-left.md).
With the seat given up at once, that rover never waits, and a ten-minute absence costs the team its votes.

Take rovers A, B and C, where C is away. Say that A, B and a restarted C can accept without the landers. C's disk may be an old one, so it tells nothing, and A and B must stop every other group from accepting.
For the team's last rover to accept with the landers, whichever it is, that must hold of A with the landers and of B with the landers. Any two of A, B and the landers would do, which is a term of three members.
Such a term cannot bear one destroyed member and one that restarts. It would trade these waits for one that needs an operator, and was not built.

[A script on real nodes](../../tests/bugs/known-absent-rover-costs-team-votes/README) shows it too, and is expected to fail.

The argument counts only equal seats. [Uneven ones](known-absent-rover-costs-team-votes.md) ended this wait, but brought others.

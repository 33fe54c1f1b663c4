# A team's plan waits for two rovers that left hours apart

A tester, a model, found it. [The script](../../tests/bugs/team-waits-for-rovers-that-left/README) shows it.

One rover of a team of three is cut off. Four hours later a second is cut off, by itself. The third is the home, and is linked to all three landers.
Its results stay saved, and no side accepts anything. Before, a lander took the first rover's seat after two hours, and the home accepted at once.
In the control only the first rover leaves.

**Cause.** `choose_members` in crates/core/src/node/acceptance/seating.rs keeps an `awaited` rover until it is overdue, so the term has no vote to spare for all that time.

**Fix.** An absent mate keeps its seat only through an ordinary gap. `rover-off-costs-team-its-votes` still passed 8 of 8 runs.

**Cost.** A rover that is away for longer just before a cut can again cost its team the votes.

**Tests.** [The script](../../tests/bugs/team-waits-for-rovers-that-left/README), and `the_last_rover_of_a_team_accepts_with_the_landers_if_the_others_left_hours_apart` in crates/core/tests/nodes/absences.rs. Both fail without the fix.

**Still open.** If the second rover leaves within that gap, the last one waits: `known_issue_so_it_does_if_they_left_within_an_hour` is expected to fail.
[No length of the gap](rover-off-costs-team-its-votes.md#why-no-length-serves-both) ends both waits.

# K12: retiring a living one of three witnesses can undo an acceptance

Closed by [a retirement is not a loss](../decisions/a-retirement-is-not-a-loss.md).

**Found by** reading. The manual states it.

**How it shows.** A and B of three witnesses accept a result while C is cut off. B's disk is rolled back. An operator retires A, which lives. B and C open a new term, and can accept another result.

**Why no rule can have it both ways.** To B and C this is exactly the history in which A was destroyed before any vote, and B merely restarted. There the manual promises that `retire` lets acceptance go on. So either a fleet
of three can never accept again after one loss and one restart, or a retirement is believed to mean a lost disk, and this is a second loss. A retired node is barred from the fleet, so its disk really is lost to it.

**What could still be done.** A retired node that later meets the fleet could be heard for its acceptances, so that the second result is flagged. That was not built. With four witnesses or more the rule is not used.

**Test.** `retiring_a_living_one_of_three_witnesses_undoes_no_acceptance` in crates/core/tests/nodes/known_issues.rs is expected to fail.

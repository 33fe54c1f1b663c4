# A revision gave its tasks to a home that was down

A tester that is a model took a plan over at a lander without slots and revised it there. The new task waited out a lease beside idle rovers.

**Cause.** Since 2867251a a revision inherits its plan's homes, but it did not inherit their order. A node without slots mints tokens for the first.

**Fix.** A node that leads a plan by `takeover` also takes over the revision that it makes. A home without slots keeps a revision's tokens if it has a buyer, and no link to the leader. Only the script covers that second rule.

**Test.** `a_node_that_took_a_plan_over_leads_its_revision` failed without the fix. The script is tests/bugs/revision-waits-for-absent-home.

**Cost.** None. A revision that is made at a third node still orders its homes by role and id, until one is overdue.

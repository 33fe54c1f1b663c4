# An upgrade stops a standing plan whose twin was cancelled

A tester, a model, found it. [The script](../../tests/bugs/upgrade-stops-surviving-standing-plan/README) shows it.

Under 0.5.0, a standing plan's file is given to both sides of a rollout, and becomes two plans. The planner cancels one by its id.
After the upgrade the other makes no more repeats. That happens if the cancelled one has the latest repeat, or the greater id of the two latest.
In the control it has the lesser.

**Cause.** in crates/core/src/node/plans/standing.rs both now form one `Chain`, and `next_to_make` reads only the orders of the id that `latest` has.

**Fix.** A standing plan that has orders which its file's id lacks, as those of 0.5.0 do, stays a chain of its own.

**Cost.** Such twins stay two standing plans, as they were. By reading, the fix misses a cancelled twin whose kinds had no version at all, since its id is the file's.

**Test.** [The script](../../tests/bugs/upgrade-stops-surviving-standing-plan/README), which failed before and passes now.
`an_upgrade_keeps_a_standing_plan_going_whose_twin_was_cancelled` in crates/core/tests/nodes/standing/rollouts.rs fails without the fix.
So does the test after it, in which the cancel comes after the upgrade. A node therefore decides again when an old order comes, and a stopped twin's repeats take no names from the other. [The rule has since been narrowed](old-order-splits-standing-plan.md).

# Choosing a plan's witnesses

## The problem

A plan's id covers its witnesses, and the first rule was "the submitting node and the three that it
reaches most reliably". The [history check](history-check.md) hands some plans to two nodes at once,
as a planner would who retried elsewhere. Each node named itself, so one file became two plans, and
with a program that is not deterministic about 60 names in each seven-minute run had two accepted
hashes. By the letter these were different tasks. To a planner it is a wrong answer.

## Options

- **Always the same witnesses.** Then a cut-off team could never accept its own plan's results.
- **Witnesses derived from the plan's `near` hints.** The same everywhere, but a lander's plan for
  one rover would depend on that rover's team, and a team's plan without hints would depend on landers.
- **Merging twin plans when they meet.** By then both may have accepted, and an acceptance is never
  taken back.

No rule can let two groups that cannot talk both accept, and also promise one result.

## What was chosen

A standing panel that every node derives from the fleet file alone, used by any node that can
usually reach it. That covers the main job, which is submitted at a lander, and every well-linked
fleet. The submitting node need not be a witness. A plan can now have two homes, so each home asks
for the accepted results that it lacks.

With more than four landers there was at first no panel, and each lander took itself and its nearest
three, so even two landers of one basin made two plans. A basin's panel now comes from the whole
forecast, which every node has, and does not depend on who asks or when. The fleet's first four
landers were set aside: they are hours away from most basins, and would vote on every plan.

A node that rarely reaches a panel still picks its neighbours, and says so in a warning.

## When there are two plans all the same

A warning left a wrong answer in place. Each node served whichever accepted copy it had, the two
results seldom met, and a task could be built on the other plan's result. Each of these now has a test
in `core/tests/nodes/names.rs`, and `corvid/tests/planner/twins.rs` plays it on real nodes.

- **The flag** is the mismatch count that a task already has, set on both tasks. It needs no new
  stored field, and it brings the rule for disputes along: a task that is not accepted yet then needs
  two nodes to agree, so one wrong run does not become a second accepted hash.
- **Refusing the later plan's result** was set aside. Its program may rightly give other bytes, and it
  would be run for ever.
- **Serving one result until a mismatch is known** was set aside too. It never waits, but `get --plan`
  could then write the other plan's bytes. A node that knows of two acceptances fetches both.
- **Comparing plans when they are taken up** would find every shared name at once. For plans of one
  row a task that is a look-up for each row and each pair of plans, at every start. Each result is
  matched against the other plans instead.

Two such plans under 10,000 hostile schedules, with wrong results, restarts and a lost disk, built
every accepted result on their own plan's, and left only disputed tasks open.

## A wrong guess

Landers were first given three times the weight of rovers for every submitter, as the nodes that
stay put. A rover's own plan then had landers as witnesses, and in `corvid gen --team-plans` 17,284
tasks were late for votes alone (simulated). Nodes of one role share their fate, so the weight now
goes to the submitter's own role: 3,928.

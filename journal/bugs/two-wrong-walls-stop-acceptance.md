# two-wrong-walls-stop-acceptance

**Found by** a tester that is a model, on real nodes.

**How it showed.** Two landers restarted with wall clocks that were ten days off. They corrected themselves by their rovers, but the rovers, which met only the landers, took on the wrong time. Repeats of a standing plan were then not accepted, or accepted early.

**Cause.** A node votes with its uncorrected clock, also once it knows that clock to be wrong.

**Fix.** A node that is outvoted tells its neighbours the majority's time and its size. Each node follows the largest majority that it knows.

**Options that lost.** Voting with the corrected time lets a wrong time uphold itself after its clocks are gone. Letting outvoted nodes abstain makes rovers and landers change sides by turns.

**Test.** `wall_clocks_that_are_outvoted_mislead_no_node_that_meets_only_them` in crates/sim/tests/sim/standing/timing.rs failed before.

**Cost.** One more kind of message, sent only by outvoted nodes. An archive keeps quiet below an hour, since a tester read that the delay to Earth would otherwise be passed on, which has no test.
I first gave every node that limit, and the next tester showed the bug again with clocks 50 minutes fast (`walls-under-an-hour-run-repeats-early`), now a case of the test. A rover can follow the wrong time for the round trip that its lander needs to hear of enough others.

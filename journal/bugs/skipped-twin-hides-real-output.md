# skipped-twin-hides-real-output

**Found by** a tester that is a model, on real nodes, before the release of 0.4.0.

**How it showed.** One plan's task was skipped, and a plan from a cut-off rover made the same name. Its readers stayed
skipped, and a gather without it was served.

**Cause.** Only outputs under a sealed prefix were taken as late.

**Fix.** `names/skips` notes the other tasks that make a skipped name, and the name is late once one has a result. The
tester proposed to act when the plan arrives, but that task may be skipped too, and a flag cannot be taken back.

**Test.** `a_name_that_one_plan_skips_and_another_makes_is_given_to_its_readers` in
crates/core/tests/nodes/names/sources.rs.

**Cost.** A look-up of producers for each skipped task, repeated when a plan with overlapping prefixes arrives.

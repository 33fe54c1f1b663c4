# timely-retry-of-repeat-lost, and K21

**Found by** a tester that is a model (planner), on real nodes at a728b13. K21 was a limit in the manual.

**How it showed.** A cancelled repeat was retried in good time on a cut-off rover. The cut outlasted its period, and it was never made. A retry that really
came too late was confirmed too, with no effect (K21).

**Cause.** The home looked no further back than the repeat under way when it heard of the order.

**Fix.** It goes by the order's own date. A repeat whose period is over is made if a retry of it was given before that, and no plan of its name is known. That last test
keeps a home whose disk was wiped from making an old repeat again before its definition has come. A retry that names only unmade repeats whose periods are over is refused.

**A wrong first idea.** Simply to begin the search at the earliest timely retry. That also makes every repeat after it which was retried too late.

**Test.** `a_retry_goes_by_when_it_was_given_and_is_refused_once_it_could_have_no_effect` in crates/sim/tests/sim/standing/timing.rs.

**Cost.** Such a late retry now exits 2.

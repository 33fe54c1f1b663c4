# verify-waits-for-absent-home

**Found by** a tester that is a model (verdicts), on real nodes at a728b13.

**How it showed.** With the home cut off, some `verify` tasks had both runs saved, and were not accepted until it returned.

**Cause.** Only the way home brought two runs onto one node.

**Fix.** The maker of such a run asks for the name while the task has more saved runs than have been compared, and a request is met only when all of them are here.

**Two tests that proved nothing.** A bench of six nodes, and then a simulation with outputs of 1 kB and inputs 10 s apart, both passed without the fix: the second copies happened to meet. A sweep over sizes and gaps found 11 to
22 of 42 tasks stuck with 1 MB and 3 s.

**Test.** `two_runs_are_compared_without_the_home` in crates/sim/tests/sim/claims.rs.

**Cost.** The output of a `verify` or flagged task can cross a link twice more, also when the home is there.

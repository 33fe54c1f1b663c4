# Checks flagged results of the last release

**Found by** a tester that is a model, with [a script](../../tests/bugs/upgrade-check-flags-old-results/README).

**How it showed.** After an upgrade, `wc -l {inputs}` printed other paths. A check flagged a right result of a finished plan, or the kind was said to vary.

**Cause.** Nothing recorded which release had made a result.

**Fix.** A card names its release, and its record begins anew with another. Only results of the record, by a node of the checker's release, are evidence. [The design](../decisions/doubts.md) has the rest.

**Test.** `results_of_an_earlier_release_are_no_evidence`, in crates/sim/tests/sim/checks.rs, whose first half shows the harm where no upgrade is recorded.

**Cost.** All counts of checks begin anew at an upgrade. If a node is found faulty within a sol of it, its earlier results that now differ are flagged, since nothing can bear them out, and checks look no further back.

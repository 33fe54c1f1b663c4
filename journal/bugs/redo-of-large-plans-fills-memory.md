# Three redos killed a rover at every start

**Found by** a tester that is a model, with [a script](../../tests/bugs/redo-of-large-plans-fills-memory/README).

**How it showed.** A sol's plan of 200,000 tasks takes 1 MB, and its redo took 700 MB on every node. A rover of 2 GB died of three, and again at each start. With an argument of 8 kB, one redo killed the node that was asked.

**Cause.** A redo spelled out each task as a block. Such rows become a table, but one with over 64 MiB of text, or 24 strings a row, fell back to templates, which take seven times as much. No bound counted bytes.

**Fix.**

- A large redo or revision keeps the templates of each block that it copies whole. They are guessed from the first copy, and kept only if they give every copy exactly.
- A plan's memory is estimated before it is indexed. A table is chosen whenever heavy templates would take more. Past 192 MiB the plan is refused, and so is one that brings the heavy plans together past 384 MiB.
- A draft stops growing at the limit of a stored plan, and a node drafts one redo or revision at a time.
- A stored definition of very many strings opens as a table with the same hash, so a node that has such redos starts again.

**Test.** crates/core/tests/plan/heavy.rs, and `heavy_plans_are_bounded_together_and_light_ones_are_still_taken` in crates/core/tests/nodes/definitions.rs.

In the script the rover now stays at 53 MB. With three redos that 0.7.0 had stored, it started with a peak of 453 MB (one run of a test build).

**Cost.** A block that keeps its templates is spelled out twice, to compare it. Two limits are new, and bind nodes with much memory too. A redo of over 50,000 names has another id than 0.7.0 gave it, so the same command after an upgrade is refused for its names.

**Options that lost.** A larger limit on tables alone passes the script at 100 MB a redo, and fails at ten. A plan that refers to its source would be smallest, but changes the format, and no node could read it before the source.

**Later.** The sum was at first checked only where a plan was submitted, so cut-off groups and repeats could pass it. [Now every node keeps to it.](../decisions/the-memory-of-plans.md)
A revision of 2,000,000 tasks, which took 1.4 GB and 24 s before its refusal, takes 253 MB and 5.5 s. `a_revision_past_the_limit_is_refused_before_the_rest_is_compared` guards that.

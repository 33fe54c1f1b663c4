# half-copy-at-first-start-runs

**Found by** a tester that is a model, reading [the fix for old programs](old-program-runs-as-new-version.md).

**How it showed.** A node without `fleet.toml.held`, as at its first start or the first after an upgrade, offered a kind
whose program was half copied. In my reproduction that took a kind without a `version`.

**Cause.** `note_own_builds` took whatever file was there at that moment for a build of the node's own, and pinned its hash.

**Fix.** The exception is gone. Where the fleet file has a hash, only those bytes run.

**Options that lost, and where else I looked.** Refusing only files that are the start of the signed bytes needs those bytes,
which a new node lacks, and misses an old program. `programs::lack` is the only judge, at a start and before a run.

**Test.** `a_first_start_does_not_trust_half_a_program` in `crates/corvid/tests/planner/charters.rs`.

**Cost.** A fleet that gives machines different builds of a copied program must name it by an absolute path.

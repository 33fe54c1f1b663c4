# twins-released-before-upgrade

**Closed** since, by [taking it at its worst](../decisions/one-migration.md#results-without-a-fingerprint).

**It is open, and no rule can close it.** A tester that is a model saw it once on real nodes.

**How it shows.** Two plans make one name with different bytes on two sides of a cut. Both results are released under 0.3.0, and the fleet is then upgraded and joined. Neither is flagged.

**Cause.** 0.3.0 kept nothing of a deleted result. Take a second history, in which the two results were equal: once both are deleted, no disk tells the two histories apart.
Results that 0.4.0 deletes [leave a fingerprint](two-releases-hide-twin-mismatch.md).

**Test.** `known_issues::twins_that_differ_are_flagged_though_both_were_deleted_before_an_upgrade` in crates/core/tests/nodes/names/released.rs is expected to fail. It takes the fingerprints off the disks.

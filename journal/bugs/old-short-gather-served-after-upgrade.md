# old-short-gather-served-after-upgrade

**Closed** since, by [taking it at its worst](../decisions/one-migration.md#results-without-a-fingerprint).

**It is open.** A tester that is a model found it on real nodes.

**How it showed.** Under 0.3.0 a gather was accepted on a short seal, flagged and released. After the upgrade, a result that was built on it is served, with a note that it is flagged, where 0.4.0 would refuse it.
If the missing input turns up only after such a release, the gather is not even flagged.

**Cause.** Only a gather's manifest says which inputs it did without, and 0.3.0 kept nothing of a deleted one.

**Why no rule can mend it.** A gather that was flagged for a short run, and then accepted with all its inputs, leaves the same store. To take every flagged gather with a late input for short would refuse
what was built on those, for good. The changelog has the step.

**Test.** `a_short_gather_that_was_deleted_before_an_upgrade_is_known_to_be_short` in crates/core/tests/nodes/seals.rs is expected to fail.

# A covered store with a rotten `FORMAT` was forgotten

**Found by.** A tester that is a model, on real nodes. 0.7.0 has it too.

**How it showed.** A bit of `FORMAT` flipped, and a disk was mounted over the store. The node started as if wiped, and reported nothing.

**Cause.** An empty folder and a store without an owner's name were both `Tenant::Nobody`. One failed read of the file did the same.

**Fix.** Such a store is `Nameless`. It is moved like the node's own, and its records then tell whose it is.

**Tests.** `a_covered_store_that_has_lost_its_owners_name_is_taken_in` and `no_failed_read_hides_a_covered_store` in crates/daemon/src/mount/tests failed before.

**Cost.** Another node's nameless store beneath the disk is moved too, and set aside with this node's name in its `FORMAT`.

# two-releases-hide-twin-mismatch

**Found by** a tester that is a model, on real nodes.

**How it showed.** Two plans accepted other bytes under one name on two sides of a cut, and each side released its own. Nothing was flagged, and what each had built on it was served.

**Cause.** Twins were compared only for a stored copy. Each lander kept its fingerprint, and neither posted it.

**Fix.** A node posts the fingerprint of a deleted result that has an uncompared twin: when it deletes the released pack, or when it learns of the other plan, whichever is later. Any node that has
both fingerprints then flags the two tasks, or files them as twins.

**Options that lost.** Searching the kept fingerprints in the chores would name a million tasks every ten minutes.

**Tests.** `twins_that_differ_are_flagged_though_each_was_released_on_its_own_side`, which was the expected failure, and `twins_are_compared_though_their_plans_met_before_both_were_released`,
in crates/core/tests/nodes/names/released.rs.

**Cost.** About 20 bytes in the ledger for each released result that has an uncompared twin.

**What is left.** A fingerprint is dropped once every node has been in touch for four sols. By then each plan is known, and a node refuses a new one that makes the name.

# two-releases-hide-twin-mismatch

**It is open.** A tester that is a model found it on real nodes.

**How it showed.** Two plans accepted other bytes under one name on two sides of a cut, and each side released its own. Nothing was flagged, and what each had built on it was served.

**Cause.** Twins are compared only for a stored copy. Each lander keeps its fingerprint, and neither posts it.

**What would mend it.** A lander that keeps the fingerprint of a task with an uncompared twin would post it, and compare it with the other's. No code was tried.

**Test.** `twins_that_differ_are_flagged_though_each_was_released_on_its_own_side` in crates/core/tests/nodes/known_issues.rs is expected to fail.

# The report gave wrong figures for amended, empty and namesake plans (W11)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** It showed the old priority, "300% of the ceiling", "Median wait 0s" with nothing accepted, and the
sum of two plans of one name for each.

**Cause.** The audit followed amended deadlines for its count but not for the ceiling, and did not follow amended
priorities. The percentiles of no times are 0. Plans were keyed by name.

**Fix.** The ceiling, the tallies and the journeys go by the last amendment. No wait is shown if nothing was accepted. A
second plan of a name is `NAME (2)` in `by_plan`, and the page has each plan's own count. It costs nothing.

**Test.** `a_report_goes_by_amended_priorities_and_deadlines` in crates/audit/tests/checks.rs, and the two tests of
reports in crates/console/browser/knowledge.test.js.

# mismatch-unflagged-after-30-sols, and wrong-wall-drops-fingerprints

**Found by** two models, on real nodes, before the release of 0.4.0: one [read the manual's limits](limits-of-the-manual.md), and one was a tester.

**How they showed.** A differing run that came 31 sols after the accepted one was released was not flagged. Nor was one that came hours later, if each lander had once
started with its wall clock 40 days ahead.

**Cause.** `forget_old_prints` dropped every fingerprint 30 sols after the deletion, by the wall clock, though a node was still away.

**Fix.** There is no such bound, and the wall clock has no say. A fingerprint goes only when this start has had it for four sols, and every node that is not retired has been in
touch since. A rover of a large fleet is not told of distant rovers, so it waits for those that it follows.

**Tests.** `a_duplicate_is_compared_after_any_absence` and `a_wrong_wall_clock_deletes_no_fingerprint` in crates/core/tests/nodes/names/released.rs.

**Wrong guess.** The first of those passed without the fix. A greeting had waited in a link during the absence, and the node took its own clock for 100 sols fast.

**Cost.** 3.2 MB of memory a sol on a node that deletes 200,000 results a sol, for as long as a node of the fleet file is neither heard of nor retired. That includes one that has never started.
A restart begins the four sols anew.

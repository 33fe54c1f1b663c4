# "Only one copy" counted more datasets than it listed (W4)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** After a keeper was retired, the page counted 83 datasets and listed 22.

**Cause.** That of [unsaved-omits-accepted-results](unsaved-omits-accepted-results.md).

**Fix.** That fix. The console needed no change.

**Test.** "an accepted result with one copy left is listed as it is counted" in
crates/console/browser/knowledge.test.js, which fails on a728b13.

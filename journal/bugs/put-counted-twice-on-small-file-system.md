# put-counted-twice-on-small-file-system

**Found by** a tester that is a model, on real nodes. It was so at a728b13 too.

**How it showed.** An empty rover with 208 MB free refused a put of 120 MB, after writing all of it. From a pipe, the raw data was then spent. A put that was taken evicted too much.

**Cause.** The node takes its file system to hold its shelf and what is free. Staged bytes were in neither, and it then asked room for all of them again.

**Fix.** The store reports what is staged or partly fetched, and the node counts that as room that it has yet to give out, though [not to everyone](refetched-pins-fail-put.md). [cut-transfer-never-resumes](cut-transfer-never-resumes.md) had the same cause.
Clearing ahead of time counts arriving packs, as the free bytes did before.

**Test.** `what_has_come_of_a_put_does_not_count_against_it` in crates/corvid/tests/storage.rs failed before.

**Cost.** For up to half a second after an item is shelved, the node can overrate its room by that item. The store still refuses bytes that do not fit.

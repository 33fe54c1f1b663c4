# An interrupted `get` left its draft for good

**Found by.** A tester that is a model, on real nodes.

**How it showed.** After Ctrl-C, a partial `.corvid-XXXXXX` stayed beside the dataset, also after a second
`get`.

**Cause.** Only a destructor removed it.

**Fix.** Drafts live in a folder `.corvid-drafts-*` that their command keeps locked. Each `get` removes the
unlocked ones in the folders where it writes.

**Options that lost, and where else I looked.** Catching Ctrl-C does not cover SIGKILL or a power cut.
`O_TMPFILE` does not cover folders, and would need a descriptor for each of a batch's 10,000 drafts.

**Test.** `writing::nothing_gets_its_name_before_it_is_synced_and_the_next_get_clears_up`.

**Cost.** `get` lists each folder that it writes in. The drafts stay until the next `get` there, and for good
where folders cannot be locked.

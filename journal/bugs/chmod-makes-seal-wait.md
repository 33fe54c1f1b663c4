# A chmod of both folders makes the next seal wait for every node

A developer that is a model read this. After `chmod -R` or `chown -R` of both `keys/` and `data/`, the list of sent packs counts as a copy. No seal is wrong for that.

**Cause.** A restore that writes over the old files keeps their inodes and times of birth, and may set their times of writing. All that shows it is the time of change, which `chmod` sets too.
So the two leave the same traces, and the node takes the safe side.

**Fix.** A clean stop writes `keys/sent.receipt`, a digest of the list's entries and of the receipt's own time of birth. The next start checks it and deletes it.
`chmod` changes neither. A restore changes the entries, and a restored receipt has another time of birth.

**The option that lost.** Renaming a file at each offer would cover crashes too, but costs a sync of the folder each time.

**Test.** `a_change_of_all_modes_leaves_the_list_whole` in crates/store/tests/store/book.rs failed before. It also tries restores with and without a receipt.

**Cost.** One small file beside a stopped node's keys.

**Open.** There is no receipt after a crash, or on a file system without times of birth. `so_does_one_that_comes_with_a_crash` is expected to fail.

# program-swapped-mid-run

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** A script was overwritten while it ran, and a result with lines of both versions was accepted.

**Cause.** The program was checked once, before the inputs were laid out.

**Fix.** The device, inode, size and change time of the program are taken before the check and again after the run. If
they differ, the run is thrown away and not counted, whether it ended well or not. No copy tool can set a change time.

**Options that lost, and where else I looked.** Running a private copy would change `$0`, by which scripts find the
files beside them. Hashing again at the end misses a swap and a swap back. Files that later words of the command name
are not watched, because they may be data that changes, and the task would never finish.

**Test.** `a_program_that_is_swapped_in_mid_run_gives_no_result_and_blocks_no_other_kind` in
`crates/corvid/tests/planner/charters.rs`.

**Cost.** Two `stat` calls for each run. A `touch`, `chmod` or new link also repeats the runs in progress, which
[could go on for ever](own-ctime-thrown-away.md).

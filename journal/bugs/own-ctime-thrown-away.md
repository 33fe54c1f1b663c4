# own-ctime-thrown-away

**Found by** a tester that is a model, as a lead from reading [the fix for swapped programs](program-swapped-mid-run.md).

**How it showed.** With `sandbox = false`, a script that ran `chmod +x $0` was run without end, and each run was thrown away
uncounted with "the program was replaced".

**Cause.** Any new change time counted as a swap.

**Fix.** The first such run is still thrown away. Later runs of that kind hold an inotify watch on the program, and one is
kept if the file is the same, was neither written to nor moved, and still has its signed hash.

**Options that lost, and where else I looked.** A hash at the end misses a swap and a swap back. A watch for every run would
use up the user's 128 inotify instances. Counting such runs as failures would fail a program that worked before. A program that
writes to its own file was still thrown away each time, until [a later fix](own-write-rerun-for-ever.md). The lead that the new seccomp filter
breaks setuid helpers is not a regression: a728b13 already sets `no_new_privs` for every task. The manual now says so.

**Test.** `a_program_that_sets_its_own_mode_and_times_still_gives_a_result` in `crates/corvid/tests/planner/charters.rs`. The
unit test in `daemon/src/programs.rs` shows that a swap and a swap back is still caught.

**Cost.** One lost run for such a kind after each start, and an inotify instance for each of its later runs.

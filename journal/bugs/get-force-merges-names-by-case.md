# `get --force` merged names that differ in case

**Found by** a tester that is a model, on real nodes.

**How it showed.** On exFAT, `map/Co` replaced `map/CO`, and `get --plan --force` exited 0.

**Cause.** Only the refusal to replace a file kept such names apart, and `--force` lifts that.

**Fix.** The command asks the disk whether it ignores case. If so, the first of such names has the path, and each other fails by name. A draft also replaces only a file that was there when it was checked.

**Test.** `of_paths_that_differ_only_in_case_the_first_has_its_place` in crates/corvid/src/commands/get/layout.rs tests the new rule alone, so it could not be run without the fix. Only the script uses such a disk. The tester's script and its control pass.

**Cost.** One more `stat` for each result.

## Other names that a disk takes for one

A disk can also merge Unicode forms or drop final dots, and a link to a folder has the same effect. Folding each of these as the disk does cannot be got right, so the disk is asked.
One pass of the command notes the inode of each file that holds a result, and replaces none of them under another path. A file with several links is left out, since one of them can be replaced alone.

`force_replaces_no_result_by_another_that_the_disk_gives_the_same_file` in crates/corvid/tests/planner/data.rs failed before. It uses a linked folder, and no disk that merges forms was tried.
It costs a `stat` and a path in memory for each result. A follower's later pass does not know the files of earlier ones, and a share that gives one file two inode numbers is not seen through.

# Finished plans' files kept urgent ones from a wiped rover

**How it showed.** A tester that is a model gave a rover a new disk. Its first short contact was spent on the files of finished plans, so it ran none of three urgent ones in the cut that followed.

**Cause.** The 32 kB that go with the tokens went to the smallest files, and the rest were pulled in the order of their plans' ids.

**Fix.** One function, `places` in sync/parts.rs, orders files for both: first those of plans that have open tasks, and among them the smallest.

**Test.** `the_files_of_open_plans_come_before_those_of_finished_ones` in crates/protocol/src/sync/tests/bulk.rs fails on 0.7.0.

# Tests of cost failed by chance

**Found by** a developer that is a model, by repeating the tests on a busy machine.

**How it showed.** `tasks_that_a_late_name_revives_cost_about_what_others_do` failed in 2 of 96 runs.

**Cause.** It compared two single samples of processor time against a limit of 4, and their usual ratio was 3.1. On a busy host the same
work takes up to twice the processor time. The usual ratio is real, and is a constant factor for each revived task.

**Fix.** The product is unchanged, and so are the tests' limits and workloads. Where the bug that a test guards against allocates, the test
now counts allocated bytes, which are the same in every run. The others take the least of five times for each side.

Each bug was put back by hand, to see what shows it and that the new test fails:

| test | measure | limit | ratio | with the bug |
| --- | --- | --: | --: | --: |
| `tasks_that_a_late_name_revives_cost_about_what_others_do` | bytes | 4 | 2.0 | 34 |
| `a_long_list_is_not_unpacked_for_each_name` | bytes | 4 | 1.0 | 1,890 |
| `a_release_costs_about_the_same_beside_standing_plans_as_beside_plain_ones` | bytes | 5 | 1.1 | 372 |
| `a_plan_of_rows_costs_the_same_after_many_seals` | time | 4 | 1.2 | 17 |
| `tracing_withdrawals_costs_little_more_for_plans_that_do_not_read_them` | time | 4 | 1.0 | 11 |
| `many_plans` | time | 3 | 1.2 | 4.8 |

The bug in the last row is a lane for each plan. Without the chores' rest or the index of plans, that test did not end in the 500 s that it was given.

**The options that lost.** Counting allocations everywhere: three of the bugs are searches that allocate little or nothing. Counting the
allocations' number and not their bytes: revival makes 4.8 times as many as a plain run, and they are small.

**Cost.** A new slowness that allocates nothing passes the first three tests. The other three take five times as long.

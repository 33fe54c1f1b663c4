# Tests of cost failed by chance

**Found by** a developer that is a model, by repeating the tests on a busy machine.

**How it showed.** `tasks_that_a_late_name_revives_cost_about_what_others_do` failed in 2 of 96 runs.

**Cause.** It compared two single samples of processor time against a limit of 4, and their usual ratio was 3.1. On a busy host the same
work takes up to twice the processor time. The usual ratio is real, and is a constant factor for each revived task.

**Fix.** The product is unchanged, and so are the tests' limits and workloads. That test takes the median of 31 ratios: on a busy host 10 of 168 single ratios
passed 4, and the median of seven once reached 3.9. Five other tests that compared single times take the least of five for each side.

For three of them the bug was put back by hand, and the new test failed:

| test | limit | ratio | with the bug |
| --- | --: | --: | --: |
| `a_plan_of_rows_costs_the_same_after_many_seals` | 4 | 1.2 | 17 |
| `tracing_withdrawals_costs_little_more_for_plans_that_do_not_read_them` | 4 | 1.0 | 11 |
| `many_plans` | 3 | 1.2 | 4.8 |

The bug in the last row is a lane for each plan. Without the chores' rest or the index of plans, that test did not end in the 500 s that it was given.

**The option that lost.** Counting allocated bytes is the same in every run, and showed the other three tests' bugs by factors of 34 to 1,890. A second reader
judged it weaker, since slowness that allocates nothing would pass, so they measure time as they did. Their bugs were not put back again after that.

**Cost.** These tests take five to 31 times as long, which is a few seconds.

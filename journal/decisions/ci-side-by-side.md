# CI runs side by side

**The problem.** `.ci/run` took 22 minutes on 32 cores. `cargo test` ran 39 programs one after another, so each waited for its slowest test, and
the lints, a second build, the manual and the browser followed in turn.

| Change | What it gains |
| --- | --- |
| `cargo nextest` runs all tests from one queue | 1,236 tests without the swarm were 25 minutes of waiting in all, and took 3 minutes with 16 at a time |
| The swarm runs five seeds to a test | It was one test, and as long as its slowest seed, [which is now a third of what it was](swarm-sees-deletions.md) |
| The lints have their own target folder | Cargo locks a folder, so they had waited for the build |
| The scripts and the browser use the tests' program | A second build of the workspace is gone. It differed only in the planted bugs, which need a variable to act. Clippy still checks the plain features |

The changes were not timed one by one. With all of them a fresh clone took 9 minutes while other work kept the load at 60 to 80, with 230 more tests than before.
On a nearly quiet machine it took 323 s: 138 to build, and 185 for 1,492 tests.

`./test` builds `cargo-nextest` if it is missing. A script that ran the test programs in parallel would need no such step, but would wait for the
slowest program, and would have to be kept.

Tests of real fleets take two of the runner's places, since they were sized for two cores. Each test is now a process, so the locks that made some take turns no longer act between them.
Those tests already had addresses of their own.

**Not done.** Two tests of storage still sleep for 18 and 40 seconds, to show that nothing happens in an hour and to wait for stowing. They no longer add to the total.
The tests of cost still compare processor times, and do not count work.

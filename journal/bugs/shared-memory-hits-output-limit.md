# shared-memory-hits-output-limit

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** A shared memory block of 300 MB failed with `File too large` under a memory limit of 1 GB.

**Cause.** `RLIMIT_FSIZE` was the output limit, and Linux applies it to files in memory too.

**Fix.** It is the greater of the output and memory limits. The patrol and the check at the end enforce the output
limit.

**Test.** In `crates/runner/tests/tasks`: `shared_memory_is_not_held_to_the_output_limit`.

**Cost.** One file can overshoot the output limit until the next patrol, as several could before.

# refused-input-fails-task

**Found by** a tester that is a model (verdicts), on real nodes at a728b13.

**How it showed.** A faulty rover wrote garbage for a `verify` task. Its reader used up three attempts on that, and stayed failed after the sound result was accepted.

**Cause.** A failed run kept no trace of whether its inputs were final.

**Fix.** A run that fails on final inputs is marked `GROUNDED`, as a good one is. The other failures are struck off, as by a retry, once an input's task is accepted and has a refused run. Both orders of arrival are covered.

**The option that lost.** Striking off all failures whenever an input has a refused run. That fact lasts, so a program that really fails would be run for ever. For the same reason a task with over 12 runs gets no more pardons.

**Test.** `failures_on_an_input_that_is_then_refused_do_not_count` in crates/core/tests/nodes/failures.rs.

**Cost.** A task that failed on the provisional run that won, while another lost, gets three more attempts.

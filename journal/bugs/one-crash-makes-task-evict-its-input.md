# A task deleted its own input to make room for its output

**Found by** a tester that is a model, on real nodes. It is in 0.3.0 too.

**How it showed.** A task read 12 MB on rovers of 22 MB, and its `output_size` was a generous 11 MB. After one `kill -9` no host started it again. Each fetched the input, deleted it
and asked for it again. A task whose output really did not fit beside its input did the same with no fault, and never failed.

**Cause.** After a lost run, a node made room for the whole estimate before it opened the inputs, so they were the first to go. And a run that lacked room was excused as soon as
the output would fit with the inputs deleted.

**Fix.** The room is made once the inputs are in use. The room that a run lacked includes its inputs that may be deleted. If the two are more than the empty node holds, the
run counts as failed, and `why` says that the output can never fit there.

**Test.** `a_task_whose_output_cannot_fit_beside_its_input_fails` in crates/sim/tests/sim/cramped.rs. Without the fix, such a task moved 60 GB in 12 hours.

**Cost.** None.

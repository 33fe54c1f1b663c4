# Sleep excused every run of a kind with checkpoints, even one that made none

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/checkpoint-kind-cut-every-wake/README) tells how it showed.

**Cause.** The rule asked whether the kind keeps checkpoints, and not whether the run had made one.

**Fix.** It asks the run. Since such a task's estimate may be longer than any wake, three quarters of the longest wake count as an overrun too.

**Test.** `jobs::sleep_excuses_a_run_of_a_whole_wake_only_if_it_has_made_a_checkpoint` in crates/core/tests/nodes. It failed with the fix taken out.

**Cost.** A task whose step takes nearly a whole wake, and that begins late in one, loses a run. The first two are excused.

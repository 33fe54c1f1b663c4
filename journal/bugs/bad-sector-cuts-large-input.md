# A bad sector under a large input cut a sure run

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/bad-sector-cuts-large-input/README) tells how it showed.

**Cause.** The copy on the disk was checked at most before a run.

**Fix.** Each input on the disk has the sum of the bytes that were sent. It is read against that before each checkpoint and at the end, and the run is unsure if that fails.

**Wrong guess.** To start again in place of the doubt would never end where the node's disk is memory, since a task's mapped write looks like rot there.

**Test.** `tries::no_run_is_sure_whose_inputs_on_the_disk_have_changed` in crates/runner/tests/tasks, which failed before.

**Cost.** One more reading of inputs over 16 MiB for each run and checkpoint, mostly from the cache. Checkpoints still take at most a twentieth of the time.

**What is left.** A read error that has passed by the time of that reading.

# A revision ignored a tag that was added to an input, or taken from it

**Found by** a tester that is a model, on real nodes. A corrected file changed `mesh@TAG` to `mesh` while that version was the latest,
and "nothing was changed". The next revision of the mesh left the task behind, a regression of 2867251a. The other way round, the named
version was swapped, as in 0.5.0.

**Cause.** Inputs were compared only by the versions that they stood for, so the task was kept with its old spelling.

**Fix.** A task is kept only if its inputs are also written alike.

**Test.** `a_corrected_file_adds_a_tag_to_an_input_or_takes_it_away`, in `crates/core/tests/nodes/revisions.rs`.

**Cost.** Such a task runs again on the same data. A revision does not record a written tag that it also gives to another input,
so each later revision of that plan may run the task again.

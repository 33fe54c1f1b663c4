# A second try got an input that the first had changed through a mapping

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/mapped-input-changed-twice/README) tells how it showed.

**Cause.** Tries shared their inputs, and a change was told by size and time. In memory, a page that is first read through a shared mapping is then written with no fault and no new time.

**Fix.** [One judge](../decisions/one-judge-for-a-try.md): every try gets its inputs from the store again. `Inputs::restore` and three errors about changed inputs are gone.

**Test.** `tries::every_try_gets_its_inputs_afresh` in crates/runner/tests/tasks, which failed before. Three older tests expected those errors, and now expect the right bytes.

**Cost.** Each further try reads and lays out its inputs again. A kept copy is only read, if it still has its sum.

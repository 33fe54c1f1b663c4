# `try` took an input that it had not waited for as empty

**Found by** a tester that is a model, with [a script](../../tests/bugs/try-takes-saved-input-for-absent/README).

**How it showed.** A task read a gather and one of its inputs, which was on other nodes. `try` said that there is no such input, exited 0, and left an earlier output at `-o`.

**Cause.** The gather did not wait, and noted the name as it notes [an empty one](try-remakes-empty-input.md).

**Fix.** What is not at hand, or rests on such a name, is looked for again by a task that needs it. An empty task fails if `-o` exists. A node that is named but cannot be used is an error, and no longer an absent input.

**Test.** `a_trial_waits_for_an_input_that_a_gather_has_done_without`.

**Cost.** `try` of a gather fails while `CORVID_NODE` names a node that is stopped, unless all inputs are given.

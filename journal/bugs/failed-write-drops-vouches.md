# One failed write dropped all vouches

A tester that is a model saw it. A node that could not write `keys/programs.toml` left every installed kind to other nodes.

**Cause.** If the vouches could not be renewed, the node went on with none.

**Fix.** It keeps each stored vouch that the renewal would not have changed. To keep the others would act on something that a restart forgets.

**Test.** `vouches_that_cannot_be_stored_hold_back_only_the_kinds_that_changed` in crates/deploy/tests/programs.rs failed without the fix.

**Cost.** None.

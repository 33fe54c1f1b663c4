# A release deleted the redo that a later repeat was to read

**Found by** a tester that is a model, on real nodes. The repeat was stuck. [Its report](../../tests/bugs/release-deletes-redo-of-later-repeat/README) has the details.

**Cause.** A release mapped a redo's name back by the substitutes of the latest repeat, which has none for another repeat's inputs.

**Fix.** `Directory::stands_for` maps a name to those for which it may be read, for repeats and releases alike.

**Test.** `a_release_leaves_the_redo_that_only_a_repeat_yet_to_be_made_will_read` in crates/core/tests/nodes/standing/renewals/latest.rs failed before.

**Cost.** Every redo of a shared input that is newer than the standing plan is held while that goes on, as every revision of it already was. A withdrawal of the newest would bring an older one back.

# A revision of another input cleared a correction's mark

**Found by** a tester that is a model, on real nodes. It took the corrected task along, still on the old table, and `--latest` served that with no note. [Its report](../../tests/bugs/upstream-revision-clears-outdated-mark/README) has the details.

**Cause.** Only a correction's own tasks were marked, and the copy is a follower in another plan's revision.

**Fix.** A copy is judged by the task that it was written as, and the round that this belongs to. See [the rule](../decisions/what-a-repeat-is-meant-to-read.md).

**Tests.** The script, and `the_mark_stays_when_another_input_is_revised` in crates/core/tests/nodes/standing/renewals/latest/missed.rs.

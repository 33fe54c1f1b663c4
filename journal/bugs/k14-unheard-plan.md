# A release deletes the inputs of a plan that the keepers have not heard of (K14)

[Sweeps](../decisions/sweeps.md) have since closed this, but for a full disk.

It was a stated limit of the manual. It is fixed where any copy is left, and open where none is.

**Cause.** A keeper can spare only what it knows to be needed. A copy that survived elsewhere, as in a rover's cache, was of no use either: a released pack is never sent, and its holder deleted it unless it held the task itself.

**Fix.** The rule for [pins](pinned-last-copy-evicted.md) now covers tasks. A holder that is level with its peers, and knows of an open task that reads an item of a marked pack, makes a new pack of it.

**What is left.** If every holder deletes before any hears of the plan, the bytes are gone. To rule that out, a keeper would have to hear from every node after the release, since any could have taken a plan. One absent
rover would then stop all deletion, against promise 4, and landers would fill up and refuse raw data. Nor could it help a plan that is submitted just afterwards. The tasks wait, since the data can be put again, and `why` says that it was released.

**Why no rule ends it on a full disk.** Let a keeper be full of released data when new raw data comes, and let one rover be away. In one history that rover has pinned some of the data, and in the other it has not.
The keeper sees the same in both. If it deletes, it loses pinned data in the first. If it does not, it refuses raw data for nothing in the second, and for good if the rover is dead.

**Cost.** The new pack stays until it is released again.

**Tests.** `keeping::a_plan_that_the_keepers_hear_of_too_late_gets_any_copy_that_is_left`, and what is left in `keeping::known_issues`.

**A skipped task is a second way to it.** It holds none of its inputs back. If a late name revives it after the others were released, it waits for them. To keep them, a keeper would have to
rule out a late name, which no node can, so the inputs of skipped tasks could never be freed. A model read this in the code, and
`known_issues::a_skipped_task_that_is_revived_runs_though_its_other_input_was_released` in crates/core/tests/nodes/seals.rs is expected to fail.

**A swarm seed that meets it.** Seed 1091001364 fails at 19d43c4 and at 8ed294c, with "raw/1/4/1/1 is on no node". The frame was released, and five nodes deleted it. A plan that reads it was submitted five minutes later.
The sixth copy was made into a new pack for that plan, but had rotted before the release. The check counts the frame as lost, since that pack is younger than the release. It was left as it is.

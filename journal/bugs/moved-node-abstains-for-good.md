# A node that was moved to another machine abstained for good

**Found by.** A tester that is a model, on real nodes, before 0.8.0 was released.

**How it showed.** A stopped node's folder was moved to the same path on a machine whose `/var` is a partition. The node reported a covered store, and no release in the fleet ended.

**Cause.** The note counts the mounts beneath the data folder, and travels with the keys. One mount more passed for a disk over the store.

**Fix.** The count holds only for the keys beside which it was made, and never for a store on the mount that has the keys.

The same false alarm met an operator who copied a stopped store to a new disk and mounted that over it. So each start now stamps the store and notes the stamp, and a stop adds that the store is closed. A copy with both lacks nothing that the covered one has.

**Test.** `a_node_that_has_moved_to_a_machine_with_more_mounts_fears_no_covered_store` and `a_covered_store_is_feared_only_if_the_node_has_run_on_it_since_it_was_copied` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** An outdated copy of the whole folder, keys included, that is mounted over the original looks just like a move. A node that cannot look beneath it takes it for a restored backup, and reports nothing. Nor does the stamp tell a copy that was cut short. Each start writes the note.

**What lost.** A time limit on abstaining would end every false alarm, but also every true one, whose hidden votes can come back. So the copy of a store that was killed still raises the alarm, and `corvid nodes` says how to end it.

**What is left.** Two false alarms, each with a test in the same file that is expected to fail. Both were only argued.

- `a_whole_copy_of_a_store_that_was_killed_raises_no_alarm`. A copy from after the kill looks like one from before the last commit. To tell them apart, each commit would have to be noted beside the keys, at a second sync.
  Where both share a file system, hard links to the covered database and its log would do. That was not built, since a move tells shared files by their links.
- `an_empty_folder_that_is_bound_in_the_disks_place_raises_no_alarm`. A container whose disk is away is given the bare mount point, which is just such a folder. No rule can tell the two apart, and there the alarm is true.

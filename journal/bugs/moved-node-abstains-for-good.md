# A node that was moved to another machine abstained for good

**Found by.** A tester that is a model, on real nodes, before 0.8.0 was released.

**How it showed.** A stopped node's folder was moved to the same path on a machine whose `/var` is a partition. The node reported a covered store, and no release in the fleet ended.

**Cause.** The note counts the mounts beneath the data folder, and travels with the keys. One mount more passed for a disk over the store.

**Fix.** The count holds only for the keys beside which it was made, and never for a store on the mount that has the keys.

The same false alarm met an operator who copied a stopped store to a new disk and mounted that over it. So each start now stamps the store and notes the stamp, and a stop adds that the store is closed. A copy with both lacks nothing that the covered one has.

**Test.** `a_node_that_has_moved_to_a_machine_with_more_mounts_fears_no_covered_store` and `a_covered_store_is_feared_only_if_the_node_has_run_on_it_since_it_was_copied` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** An outdated copy of the whole folder, keys included, that is mounted over the original looks just like a move. A node that cannot look beneath it takes it for a restored backup, and reports nothing. Nor does the stamp tell a copy that was cut short. Each start writes the note.

**What lost.** A time limit on abstaining would end every false alarm, but also every true one, whose hidden votes can come back. So the copy of a store that was killed still raises the alarm, and `corvid nodes` says how to end it.

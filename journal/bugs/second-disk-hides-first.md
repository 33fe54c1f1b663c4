# A second disk on one mount point hid the first

**Found by.** A tester that is a model, on real nodes.

**How it showed.** While a rover was down, a second disk was mounted over its first. It started on an empty store, and said nothing.

**Cause.** The node looked only at the bare folder at the bottom of the stack.

**Fix.** It looks into every layer that the kernel lists. Root takes the upper mounts off in a thread with a private copy of all mounts. Any node uses another mount of the same folder, if there is one.

**Test.** `a_second_disk_takes_in_the_first` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** A node that is not root cannot see the first disk, even under the unit. It reports a covered store.

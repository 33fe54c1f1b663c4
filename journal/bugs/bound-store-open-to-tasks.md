# A store that was bound from a readable disk was open to tasks

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/bound-store-open-to-tasks/README) tells how it showed.

**Cause.** Private folders were known by their paths with links resolved. A mount is a second way to the same files.

**Fix.** As a slot opens, `mounts::other_ways_to` finds every other path to each private folder, by the device and root of each mount. That takes in a mount of a part, and the place of the folder beneath a mount, since a Landlock rule on a folder holds by every way through it. A slot ends when the mounts change. The spare store, and stores that a merge has set aside, are private too.

**Wrong guess.** To compare inodes during the walk of a readable folder would mean walking all of it. To read the mounts in the warden would count its own, such as those of inputs.

**Test.** `grants::what_is_open_depends_on_neither_layout_nor_words` in crates/runner/tests/tasks crosses eight layouts with eight words, and failed before.

**Cost.** One reading of the mounts for each new slot.

**What is left.** A hard link to a key, or a mount that arrives in a readable folder while a run is under way.

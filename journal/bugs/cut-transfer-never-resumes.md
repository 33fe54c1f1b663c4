# cut-transfer-never-resumes

**Found by** a tester that is a model, on real nodes. It was so at a728b13 too.

**How it showed.** A lander with a file system of 210 MB had 100 MB of a 120 MB dataset when a contact ended. It refused the rest for good, and the dataset kept one copy.

**Cause and fix.** Its own part counted against it. See [put-counted-twice-on-small-file-system](put-counted-twice-on-small-file-system.md).

**Test.** `what_has_come_of_a_pack_does_not_count_against_its_rest` in crates/corvid/tests/storage.rs failed before.

**Cost.** One more pass over the packs in memory, twice a second.

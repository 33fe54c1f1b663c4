# A letter made a new disk look like a stranger's

**Found by** a tester that is a model, with [a script](../../tests/bugs/spool-makes-new-disk-foreign/README).

**How it showed.** An empty disk was mounted on `data/` while a pack came by letter. The node made `spool/` on it, and then refused the disk for good, since it held a folder and no store.

**Cause.** The spool made its missing parents by path.

**Fix.** It makes its folder only in the one that it began in, through a descriptor. A piece that comes after the mount fails, and is sent again. The shelf of large inputs no longer makes its parent either.
Counting `spool` and `work` as the node's own would be shorter, but a node empties those, and a stranger's disk may have a `work` too.

**Test.** `nothing_is_made_in_a_folder_that_has_taken_the_place_of_its_own`, which failed before. The change to the shelf has none.

**What is left.** By reading, a mount in the milliseconds in which a run's folder is laid out can still leave a `work/` there.

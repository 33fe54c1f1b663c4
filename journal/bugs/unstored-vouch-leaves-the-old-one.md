# A vouch that cannot be stored leaves the one before it

A tester that is a model read it. The authority vouches for version 2 of a program on `PATH` while a node cannot write `keys/programs.toml`.
If the fleet file returns to version 1 before the node has stored that vouch, it runs the new program as version 1.

**Cause.** The stored vouch for version 1 stays, and no hash tells the programs apart. The first guess was `unaffected_by`, but the last start in the test never calls that.

**Fix.** If the new vouches cannot be stored, the outdated ones are ended in the old file, in place, which takes no room. Once there is room, the authority's vouch is heard again.
To delete the file would have stopped every kind on a node with a full disk. To stop the node would not help, since it would start again on the earlier fleet file.
A node that can write nothing at all is like one that never heard of version 2.

**Test.** `a_vouch_that_could_not_be_stored_still_ends_the_one_before` failed before.

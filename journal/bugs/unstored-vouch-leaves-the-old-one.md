# A vouch that cannot be stored leaves the one before it

**Open.** A tester that is a model read it. The authority vouches for version 2 of a program on `PATH` while a node cannot write `keys/programs.toml`.
If the fleet file returns to version 1 before the node has stored that vouch, it runs the new program as version 1.

**Cause.** The stored vouch for version 1 stays, and no hash tells the programs apart. The first guess was `unaffected_by`, but the last start in the test never calls that.

**Test.** `a_vouch_that_could_not_be_stored_still_ends_the_one_before` is expected to fail. No fix has been tried.

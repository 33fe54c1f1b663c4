# `get --hash` did not fetch

**Found by.** A tester that is a model, on real nodes.

**How it showed.** On a node that was linked to both keepers, it exited 2 at once.

**Cause.** The API answered `unknown` for absent bytes if a hash was given, and clients fetch only on
`not_here`.

**Fix.** It answers `not_here`. Python's `get` takes a `hash` too.

**Options that lost, and where else I looked.** Keeping `unknown` where the node has other bytes of that name
would claim what it cannot know. A fetch still names no hash, so whether a node that has one side of a flagged
name gets the other is up to the core, and is not changed here.

**Test.** `scripts::a_read_by_hash_fetches`.

**Cost.** A mistyped hash waits out the timeout, and exits 3.

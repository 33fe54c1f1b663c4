# Bulk that was compared still held up tokens

**How it showed.** A tester that is a model tried to break [the pacing of bulk](../decisions/bulk-is-paced.md). A rover knew earlier versions of 60 long lists of requests, and a cancel took 91 s to reach it. 0.7.0 has it too.

**Cause.** A shard of which the peer has another version is sent to be compared, and those messages went past the pacer. They cannot simply be paced, since the tokens that are owed wait for the last of them.

**Fix.** Only tokens and definitions are compared. Any other shard travels whole anyway, so each side that has changed it sends it, as was done for pins. One function, `is_bulk`, now answers for both.

**Cost.** A small shard that has changed on both sides crosses both ways, where one way often did.

**Test.** `so_it_does_if_the_peer_has_other_versions_of_that_backlog` in crates/protocol/src/sync/tests/bulk.rs failed before.

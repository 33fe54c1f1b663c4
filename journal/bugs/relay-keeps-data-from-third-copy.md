# What a relay kept got no third copy

The swarm [found it](seeds-that-still-fail.md#an-archive-and-a-relay-keep-a-pack-for-good). The relay kept it with an archive and met no lander any more, or with a lander for an archive that had gone dark.

**Cause.** Only what rests on two landers or archives gets a third copy, and no rule had anybody take the relay's place.

**Fix.** An archive asks a lander if the relay's profile shows none within the `silence`. A lander asks another once every archive is silent, and then gives relays nothing more to carry. An archive that has never spoken does not count as silent, since its link may be one way.

**Test.** `what_an_archive_and_a_relay_keep_comes_to_rest` and `what_a_relay_keeps_for_an_absent_archive_gets_a_third_copy` in crates/sim/tests/sim/third_copies.rs, which were marked to fail.

**Cost.** Data may come back from an archive. After a long silence, a relay has loaded nothing new for the first pass.

# A nearly full archive never got a large dataset that it asked for

A tester that is a model found it on real nodes. An archive of 100 MB held 73 MB of drained data, and a map of 30 MB did not come in 16 hours.

**Cause.** An archive takes tokens for all but a quarter of its disk, and the policy never offered one to a lesser role.

**Fix.** Once it has turned a wanted pack away, an archive *yields* just enough packs to make room: it asks relays and landers to take their tokens.
While the request stands, it keeps that room from data that is safe elsewhere. The rule for deleting is unchanged. See crates/core/src/node/storage/yielding.rs.

**Test.** `an_archive_makes_room_by_way_of_a_relay` and `an_archive_makes_room_on_the_two_landers_that_it_meets` in crates/sim/tests/sim/yielding.rs,
and [the script](../../tests/bugs/full-archive-never-fetches/README). Yielding by letter was not tried.

**Cost.** What is yielded crosses the archive's link at least twice more, and takes room on landers meanwhile. It may take half of the eighth that a relay keeps for an archive's repairs.

**Still open.** Each has a test in that file that is expected to fail.

- A dataset of over half the archive gets no room. That bound is a choice: what is handed back takes room that new raw data may need.
- An archive that meets only one lander frees nothing. Two other nodes must take tokens above its own, and a lander, unlike a relay, does not pass the pack on.

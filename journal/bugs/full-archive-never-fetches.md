# A nearly full archive never gets a large dataset that it asks for

**Open.** A tester that is a model found it on real nodes. [Its script](../../tests/bugs/full-archive-never-fetches/README) shows it, and CI runs that as an expected failure. A fix was tried and undone.

Cause: crates/core/src/node/storage/room.rs, `kept_for_requests` (read). The archive takes tokens for all but a quarter of its disk, and upkeep.rs, `shed_tokens`, can hand them back only to a node with room.

By reading, `keeping.rs` gives an archive no way to hand a token down to a relay or a lander. It loses one only when those relieve each other.
So the script's fetch came in 1 of 4 runs while they had room, and with landers of 140 MB the map was not saved in 4 of 4. The script now has landers of 150 MB, waits until the archive is too full for the map, and uses up the others' room. It then showed the bug in 8 of 8 runs.

**Fixed, if the landers have room.** An archive that meets only one lander had nobody to ask, since that lander is the other keeper. It now says that it is crowded out, and the lander passes those packs on to another, as it does for a full lander.
`an_archive_gets_a_large_map_from_the_only_lander_that_it_meets` was expected to fail.

**Still open,** with `known_issue_an_archive_gets_a_large_map_from_nearly_full_landers`. By count, two copies of its data take 3,960 of the fleet's 4,100 MB for guests, and the archive must clear 160 MB.
So handing tokens on cannot be enough. Some node would have to lend its reserve, until the map's token on the archive frees a lander's copy.

**The attempt** is commit dd568105. An archive that had turned a wanted pack away asked relays and landers to take the tokens of just enough packs, and kept that room free while the request stood.
It cleared at most half its disk, and used at most half of the eighth that a relay keeps for an archive's repairs.

| Case | Without | With |
| --- | --- | --- |
| Simulated, by a relay, nearly full landers, maps of 30% to 45% of the archive | 0 of 6 came | 5 of 6 |
| Simulated, straight to one or two landers | some came | the same ones |
| The script | 0 of 1 | 2 of 4 |

In both failures the archive got from 23.5 MB to 29.5 MB of the 30 that it needed. That fits the bound on the relay, 6.25 MB, but was not traced.
Without the bound, a fetch would take all the room for repairs. The attempt was undone because it left the bug to chance.

# Puts whose client had gone silent held the disk

**Found by.** A tester that is a model, on real nodes.

**How it showed.** After five puts that stopped near their end, a node with `storage = 100 MB` and no dataset
held 300 MB.

**Cause.** A put waited for ever, sockets had no keepalive, and each put was admitted against the whole free
room.

**Fix.** `daemon/src/api/staging.rs` counts the bytes of all puts under way against the room. A put that does
not fit beside the others ends those that have been silent for 10 seconds, waits up to 15, and is then refused
as `unavailable`. Keepalive ends the connection of a client that is gone in about 200 seconds.

**Options that lost, and where else I looked.** A plain limit on silence would end `camera | corvid put`
whenever the camera pauses, and lose its input, though nobody needs the room. `TCP_USER_TIMEOUT` would likewise
end `corvid get | less`. So a reader that is alive and reads nothing still keeps a deleted pack's bytes, and one
that is gone keeps them until TCP gives up.

**Test.** `callers::a_put_that_has_gone_silent_gives_its_room_to_the_next`. Keepalive has no test.

**Cost.** Large puts that do not fit together take turns. A live but silent one can lose to a newer one. Puts of
up to 1 MiB are never held back.

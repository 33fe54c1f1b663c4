# Idle connections with no credential stopped a node

**Found by.** A tester that is a model, on real nodes.

**How it showed.** With 1,100 idle connections to its API, a node could not answer, run tasks or fetch.

**Cause.** The API took every connection and kept it for ever, so the process ran out of file descriptors.

**Fix.** `daemon/src/api/door.rs` holds at most 128 connections that have not shown the credential. Beyond that,
the oldest is shut once it has had half a second, and newer ones wait in the kernel's backlog.

**Options that lost, and where else I looked.** A plain cap lets strangers keep clients out. A limit on time
alone does not bound their number. Shutting the oldest at once would cut sound clients that arrive in a burst.
The link's port already caps its handshakes. The rehearsal's ports 7418 and 7419 needed no change: each binds
only the address that the hosts file gives its machine, and loopback without a hosts file. They still have no
authentication.

**Test.** `callers::idle_strangers_make_way_and_those_with_the_credential_stay`.

**Cost.** A flood delays a new client by about a second for each 256 connections ahead of it. A stranger takes
two descriptors.

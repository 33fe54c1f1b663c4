# A pack that comes both ways takes twice its room

**Found by** swarm seed 4100000036, on a build of 0.8.0: a lander of 985 MB ended 98 kB over its size. The seed passes on other builds, but the code at fault is as in 0.7.0.

**Seen** in its trace. The lander has 45 MB free. A session brings 16 MB of a pack of 40 MB and ends. Letters then bring 33 MB of the same pack, and parts of another.
The simulator lets pieces fill the disk to its last byte, and the records grow by the rest.

**Cause.** A session writes a pack's start into the store, and letters put pieces into the spool. Neither knows of the other, and room was set aside once. So a pack could take up to twice its size, out of the room for records and raw data.

**Fix.** `book_both_ways` adds the two parts, after every piece, every report of a fetch and every admission. What passes the pack's size is booked too, and idle cache makes way for it.
If that is not enough, the part goes that is not growing: the spool during a fetch, and the fetched start otherwise. Released data makes way for the sum of the parts, and no longer for the larger one.

**Test.** `a_pack_that_comes_both_ways_leaves_the_disk_its_margin` has both orders, with and without a restart between. Without the fix, the disk of 1 GB fills.

**Cost.** On a disk with no room for both, the bytes of one part cross again. Sessions and passes that took turns [undid each other](pass-and-contact-undo-each-other.md). A fetch is reported by the MiB, so it can overshoot by about that much for a moment.

**Not built.** Letters could leave out what a session has brought, which would also spare the link. But a power cut or a failed check shortens that start without the node's knowing, and a fetch would still run over the pieces.

**Wrong guess.** The change that was under test, which hurries stowing, had nothing to do with it.

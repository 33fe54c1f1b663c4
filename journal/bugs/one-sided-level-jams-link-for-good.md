# An exchange that left one side level never ended

**Found by** a tester that is a model, on real nodes. 0.3.0 has it too.

**How it showed.** A rover had more to tell a lander than a contact of 90 seconds carries. Every contact carried the same first megabytes, which the lander had. No cancel and no raw data crossed.

**Cause.** The lower-numbered node lists what changed since the other was last level with it, and the other sends all of its own changes that are not on that list. A cut contact could leave only the rover
level. What the lander had got from it was then too old to be listed, so the rover sent it again.

**First fix.** The lander went on listing from the same version until it was level itself. By reading, that left out what the lander had given the rover in the last long contact, and what
the rover's scope had gained. The rover would send those back in every contact.

**Fix.** After an exchange that did not leave it level, the listing node lists all that the peer did not have when the last finished one began, or everything if there was none.
The peer then had every shard that is not listed, so any change of one is news, and is listed once it has arrived. The added shards are only listed, and are not sent again. Folded ones are
the exception: they share a line, and a peer that differs in it waits to be sent them. The messages and their order are the same.

**Tests.** These failed with no fix: the three `brief_contacts_*` in crates/protocol/src/sync/tests.rs, which try both orders of the nodes, and
`brief_contacts_finish_an_exchange_that_leaves_only_one_side_level` in crates/core/tests/nodes/pins.rs. Both forms of the tester's script pass, in one contact and in three.

**Cost.** After a cut exchange the list is longer, by [at most 16,000 shards](cut-contact-relists-all-for-good.md). Simulated with
`corvid gen --sols 1 --rovers 20 --groups 40 --regime thin`, one run each:

| Contacts | Metadata before | After | Lists before | After |
| --- | --- | --- | --- | --- |
| As generated | 28.27 MB | 28.27 MB | 797 kB | 797 kB |
| Every second one cut to 2 to 4 s at 15 kbit/s | 22.71 MB | 22.80 MB | 839 kB | 871 kB |

**What is left.** The first contact after a finished exchange can still be spent on returning what that one brought. Listing further back every time would avoid that, and lengthen every list.
By reading, retries of tasks that may yet run are sent in each contact until their receiver is level, since they go ahead with no digest.

# manifests-fill-every-contact

**Found by** a tester that is a model (custody), on real nodes at a728b13.

**How it showed.** A backlog of 35,000 datasets of 200 bytes with two attributes each was never saved over contacts of 90 s at
250 kbit/s. Each contact carried the same 2.7 MB of manifests, and no data. On a steady link a `cancel` waited 424 s behind them.

**Cause.** The courier's window counted only the packs' bytes, so it queued 64 manifests at once, in the one queue that the
transfers' headers and the token pushes also use. The next contact sent them all again, though the receiver had stored them.

**Fix.** Three parts, on one measure (`Item::listed_bytes`):
- The window admits no further pack while 128 kB of manifests are on their way. Far links are exempt, as they have time for only one window.
- A pack is closed once its manifest reaches that size. This replaces the rule that counted only results' inputs, and so missed
  attributes: 512 items with full attributes made 1 MB.
- The answer to an offer says whether the receiver has the manifest already, and `Entrust` then resumes the pack without it.

In the test, the first meeting queued 2.2 MB ahead of the first byte of data, and now queues under 250 kB.

**The option that lost.** Letting headers and tokens overtake manifests. The messages of a session share a compression context, and a
consignment carries a pack's cell, so they must arrive in order. With the queue at a few seconds, there is little left to gain.

**What that left.** One result's list of inputs was never cut. With 200,000 inputs it is 6.4 MB, or 205 s at 250 kbit/s. A first attempt at pieces [was undone](pieces-evict-each-other.md).

**Second fix.** A manifest of over 256 kB goes in pieces of 128 kB, and the answer to an offer says how many have arrived. Two things differ from the first attempt. All missing pieces go at once, so a manifest that fitted a contact
still does. And past 64 MB the receiver drops the manifests that have come least far, and not the idlest, so senders that take turns cannot undo each other for good.
`the_result_of_a_very_wide_task_crosses_in_short_contacts` and `a_result_crosses_in_contacts_that_are_too_short_for_its_manifest` failed before. It costs up to 64 MB of memory, and a message of wire version 7.

**Third fix.** The pieces were only in memory, so a receiver that restarted between every two contacts began again. Each is now a record, of disk format 1.9, until the manifest is stored or the piece is dropped.
A piece is in the wire's encoding, so it names that version and a later release drops it. `so_it_does_if_its_receiver_restarts_after_each` in crates/sim/tests/sim/relays/wide.rs was expected to fail before.
A long manifest is now written twice, and its pieces can take up to 64 MB of the database. No message waits for their commit, so a power cut loses the last second's.

**Tests.** crates/core/tests/nodes/manifests.rs.

**Cost.** A link has at most about 128 kB of manifests for each round trip of a receipt, which is some 2,000 small results.
Items with large attributes make more packs. `Lacks` and `Entrust` changed, in wire version 5.

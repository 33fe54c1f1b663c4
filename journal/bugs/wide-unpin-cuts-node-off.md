# wide-unpin-cuts-node-off

**Found by** a tester that is a model (clients), on real nodes at a728b13.

**How it showed.** After one `unpin` of 480,000 names that had never been pinned, every peer ended every session with the node
as malformed, across restarts.

**Cause.** An unpin wrote an entry for every name, into a shard that travels in one message. Past 64 MiB unpacked it could never
be sent, and it was tried in each session.

**Fix.** [Pages](pins-block-thin-link.md) bound the message. That alone would have turned the freeze into 8 MB of useless
state for every link, so a call that covers more than 1,000 names with no pin records only those that have one. A smaller
call records all, so that it outranks a pin that is still on its way.

A store that already has such a shard recovers at its next start. An unpin that was a name's first order had revision 1, and lost
even to a first pin, so the upgrade drops those entries without changing any outcome.

**Options that lost.** Refusing the wide unpin would break "unpin whatever I may have pinned", and the command line sends it in
several calls, so it could be refused halfway. Never recording an unknown name would lose every unpin that is given across a cut.

**What is left.** A wide unpin does not end a pin that its node has not heard of. That errs towards keeping, and docs/commands.md says so.

**Tests.** `a_wide_unpin_leaves_nothing_of_names_that_were_never_pinned` and
`the_pins_of_format_1_4_are_kept_however_many_names_were_unpinned` in crates/core/tests/nodes/pins.rs.

**Cost.** None beyond that of the pages.

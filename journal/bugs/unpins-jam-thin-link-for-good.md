# unpins-jam-thin-link-for-good

**Found by** a tester that is a model, on real nodes with no fault. The fixes for [unpin-overtakes-pin](unpin-overtakes-pin.md) and [cancel-overtakes-plan](cancel-overtakes-plan.md) caused it.

**How it showed.** A fleet had 300,000 pins, of which one in fifty was lifted. Contacts of 90 s at 250 kbit/s never carried a token or a dataset again.

**Cause.** A page was sent as two halves, its pins first and its unpins last. A page that had arrived without its unpins had another digest, so each contact began again with the same pins.
The test of that fix cut one contact at every message, but never asked what the next contact made of it.

**Fix.** Unpins are filed on pages of their own. Every page crosses whole, and nothing is cut in halves any more.

**Test.** `brief_contacts_finish_pins_that_have_unpins_among_them` in crates/core/tests/nodes/pins.rs failed before.

**Cost.** An unpinned name has two entries of about 17 bytes. A node that hears of both for the first time takes the name for pinned until the unpin has come, which [needed a second fix](lifted-pin-revives-released-data.md).

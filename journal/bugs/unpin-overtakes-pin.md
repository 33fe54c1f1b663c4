# unpin-overtakes-pin

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [release-overtakes-pin](release-overtakes-pin.md).

**How it showed.** Released data was held by pins. A cut-off rover pinned it on a second lander, and then unpinned it on the first. A short contact brought only the unpins, and 5,000 of 5,000 datasets were deleted.

**Cause.** Only releases came last. An unpin lets data go just as well, and pages went in the order of their nodes.

**Fix.** Pages wait for the opening of a contact, as releases do. Each is sent as its pins and then, after all other pins, its unpins.
That [jammed thin links](unpins-jam-thin-link-for-good.md), so unpins now have pages of their own.

**The option that lost.** Deleting nothing while any exchange is unfinished. With short contacts, one always is.

**Test.** `no_unpin_gets_ahead_of_an_earlier_pin_wherever_a_contact_ends` in crates/core/tests/nodes/pins.rs ends the contact after each message in turn, and failed before.

**Cost.** A page that both sides have changed crosses whole in both directions. [A cancel](cancel-overtakes-plan.md) had the same fault.

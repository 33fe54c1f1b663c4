# pieces-evict-each-other

**Found by** a tester that is a model, on real nodes, in a trial of a fix for [what is left of manifests-fill-every-contact](manifests-fill-every-contact.md). That fix caused it, and **was undone**.

**What was tried.** In commit 90492ac, a manifest of over 256 kB travelled in pieces of 128 kB, one for each receipt. The receiver kept the pieces of 16 manifests on its disk.
A result of 100,000 inputs then crossed in two contacts of 90 s at 250 kbit/s, where it never had.

**How it showed.** Seventeen rovers each had a result of 50,000 inputs, and met a lander in turn. Before, each crossed in its first contact. Now none ever did. At 10 Mbit/s with 1.5 s of delay, eight such results took four contacts in place of one.

**Cause.** One piece for each round trip leaves the link idle, so a manifest that had fitted a contact no longer did. And the seventeenth manifest drove out the idlest, which was always the next rover's.

**Why it was undone.** It stopped results that had crossed, to help larger and rarer ones.

**Since.** [A second attempt](manifests-fill-every-contact.md) sends all missing pieces at once, and drops the manifests that have come least far.

**Test.** `senders_that_take_turns_all_get_through_though_few_fit_at_once` in crates/core/src/node/storage/piecing.rs.

# A rotten large pack was sent for ever

**Found by** a tester that is a model, with [a script](../../tests/bugs/rotten-large-pack-sent-for-ever/README).

**How it showed.** A rover took 603 MB in ten contacts and still lacked a dataset of 100 MB. Its lander went on counting a rotten copy.

**Cause.** A sender checked only the items that it read in one go. The receiver found the mismatch, began again, and told nobody. Letters had the same gap.

**Fix.** A sender reads an item through once it has sent the end of it from a cut, or twice its size unchecked (crates/daemon/src/rot/unchecked.rs). Sessions and letters share that.

**The wrong guess.** That it needed a receipt for wrong bytes. [The design](../decisions/passes-over-large-items.md) says why that lost.

**Tests.** `a_node_finds_rot_in_an_item_that_it_never_sends_whole`, in crates/corvid/tests/stuck_sync/large_items.rs, and those in unchecked.rs, which count the checks.

**Cost.** The sender reads an item once more for each transfer of it that was cut. The transfer that had the rot is still wasted.

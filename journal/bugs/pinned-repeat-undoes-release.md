# A pinned repeat undid a release

**How it shows.** A tester that is a model put a map again on its rover, pinned it there, and later released and unpinned it. The rover sent it to the landers again, and it stayed. Nothing is lost. 0.7.0 did not do that, but it [deleted the pinned repeat](repeated-put-deleted-despite-pin.md), which is worse.

**Cause.** A held standby outlives its confirmation, as a pack that no release has heard of. Once the first pack was marked, it was closed as a new put.

**Fix.** If the mark has ended this node's renewals, the release came after the repeat. The standby's items are then closed with the first pack's births, as a rescue does, so the release covers them.
Nothing is deleted on a new ground: the pack drains, and goes after the usual sweeps unless something holds it.

**Test.** `a_pinned_repeat_goes_with_a_release_that_came_after_it`, in crates/core/tests/nodes/puts/standbys.rs, stages the race and failed before. [The script](../../tests/bugs/pinned-repeat-undoes-release/README) had shown it in 3 of 6 runs.

**Cost.** The bytes still cross to the landers once more.

# A pinned repeat undoes a release (open)

**How it shows.** A tester that is a model put a map again on its rover, pinned it there, and later released and unpinned it. The rover sent it to the landers again, and it stayed. Nothing is lost. 0.7.0 did not do that, but it [deleted the pinned repeat](repeated-put-deleted-despite-pin.md), which is worse.

**Cause** (read). A held standby outlives its confirmation, as a pack that no release has heard of. Once the first pack is marked, `review_standby` closes it as a new put.

**A likely fix,** which was not tried: if the mark has ended this node's renewals, close the standby with the first pack as its birth. That deletes raw data on a new ground, so it needs the model check of sweeps.

**Test.** [The script](../../tests/bugs/pinned-repeat-undoes-release/README) showed it in 3 of 6 runs. It is a race, so CI does not run it.

# A revision has a held result deleted

A tester, a model, found it. [The script](../../tests/bugs/revision-drops-held-input/README) shows it.

A sol's frame and its mask are released. The frame is deleted, and the mask stays, since a waiting task reads it. That task also waits for another plan.
That other plan is revised on its own home, which has no copy of the mask. The revision makes the mask again, from the frame that is gone, so that task never runs.
Nothing holds the old mask any more, and both of its copies are deleted. `wait --latest` never ends. In the control the revising node has a copy.

**Cause.** `gone_of` in crates/core/src/node/inspect/kin.rs takes a released result for gone if it is not on this node.
`restore_inputs` in crates/plan/src/plan/revisions/drafting/following.rs now acts on that for other plans too, and does not ask whether the result can be made again.

**Fix.** [The change that caused it](follower-waits-for-released-result.md) is undone.

**Cost.** A follower whose input is really gone is stuck until that input's own plan is revised.

**Test.** [The script](../../tests/bugs/revision-drops-held-input/README), which failed before and passes now.
`a_revision_keeps_a_released_result_that_a_waiting_task_holds` in crates/core/tests/nodes/revisions/followers.rs has the same case, which [a later rule](revision-drops-own-held-input.md) now covers.

# A node served a result that was built on a withdrawn task of a plan that it lacked

**Found by** a tester that is a model, on real nodes. [The earlier fix](unread-plan-serves-withdrawn.md) covered only the result's own plan. [Its report](../../tests/bugs/unread-upstream-plan-serves-withdrawn/README) has the details.

**Cause.** Without its plan, a withdrawn task has no name, so the trace finds no reader of it.

**Fix.** `unread_plan_behind` answers for both cases. While a plan with a withdrawn task has not all come, a read answers `catching_up`, unless it is `stale`, or the result can be followed back to raw data that is or was on the node.

**Test.** The script, and `a_result_is_held_back_while_it_may_be_built_on_a_withdrawn_task_of_an_unread_plan` in crates/core/tests/nodes/standing/rivals/unread.rs.

**Cost.** Meanwhile sound results are held back too, if they come from over 256 inputs, or from raw data that the node never had. That wait [has since got an end](unread-plan-blocks-unrelated-reads.md).

**A wrong guess.** Rolls seemed to tell which names are raw, but most packs never get one.

**Left as documented.** A plan that only lies between the withdrawn task and the result holds no read back (`--between`). That would delay reads whenever any plan is on its way, since a long mission always has a withdrawal.

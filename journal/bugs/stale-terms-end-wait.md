# A cut-off rover said that a sound plan could not finish

**Found by** a tester that is a model, on real nodes.

**How it showed.** Three witnesses were retired and replaced one by one. A cut-off rover was given each `retire` too. There `wait` exited 1 and `why` advised a redo, yet the task was accepted after the cut.

**Cause.** The node judged by the last term that it knew, however old.

**Fix.** Witnesses count as lost only if the node is in contact with each that is left, or has heard of it since the last retirement.

Such a rover also refused a new plan with the default witnesses. By the same rule it now takes the plan, and warns.
`a_cut_off_node_takes_a_plan_though_it_has_not_heard_who_replaced_the_retired_witnesses`, in crates/core/tests/nodes/absences.rs, shows that.

**Still open.** By reading, it still errs in both ways if a later term was opened without any of the members that are left.
`known_issue_a_cut_off_node_takes_a_plan_though_all_members_that_it_knows_are_retired` in crates/sim/tests/sim/afar.rs shows the refusal, and is expected to fail.

**Test.** `witnesses_count_as_lost_only_after_word_from_those_that_are_left` in crates/core/tests/nodes/dead_ends.rs failed without the fix. The tester's script and its control pass.

**Cost.** Where the witnesses really are lost, `wait` goes on until those that are left have been heard of, or retired.

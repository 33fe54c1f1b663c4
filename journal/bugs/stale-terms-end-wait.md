# A cut-off rover said that a sound plan could not finish

**Found by** a tester that is a model, on real nodes.

**How it showed.** Three witnesses were retired and replaced one by one. A cut-off rover was given each `retire` too. There `wait` exited 1 and `why` advised a redo, yet the task was accepted after the cut.

**Cause.** The node judged by the last term that it knew, however old.

**Fix.** Witnesses count as lost only if the node is in contact with each that is left, or has heard of it since the last retirement.

Such a rover also refused a new plan with the default witnesses. By the same rule it now takes the plan, and warns.
`a_cut_off_node_takes_a_plan_though_it_has_not_heard_who_replaced_the_retired_witnesses`, in crates/core/tests/nodes/absences.rs, shows that.

If no other member was left, that rule held at once, though any node might have taken a seat. It then takes word from most of the nodes near the witnesses that are not gone.
`a_cut_off_node_takes_a_plan_though_all_members_that_it_knows_are_retired` in crates/sim/tests/sim/afar.rs failed before. The first try missed that the cut-off rover had a seat itself, and took its own word.

**Still open.** By reading, it errs if another member is left and has been heard of, but knows nothing of a later term.

**Test.** `witnesses_count_as_lost_only_after_word_from_those_that_are_left` in crates/core/tests/nodes/dead_ends.rs failed without the fix. The tester's script and its control pass.

**Cost.** Where the witnesses really are lost, `wait` goes on until those that are left have been heard of, or retired.

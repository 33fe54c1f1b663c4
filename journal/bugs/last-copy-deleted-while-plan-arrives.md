# The last copy was deleted while its plan arrived

**Found by** a tester that is a model, on real nodes, with no fault but a cut link.

**How it showed.** One lander released a frame and deleted its copy, and then heard of a large plan that read it. The other lander returned at 250 kbit/s. It got the plan's header and the
pack's mark at once, and deleted the last copy six seconds later, while it was still pulling the definition. The task waited for good.

**Cause.** A plan that a node could not read yet kept it from marking a pack as released, but not from deleting one that another node had marked.

**Fix.** Such a pack stays until the definition has come, or the plan's homes are gone. At first [a put could still take its room](put-deletes-last-copy-while-plan-arrives.md).

**Test.** `the_last_copy_of_released_data_waits_for_a_plan_that_is_on_its_way` in crates/core/tests/nodes/pins.rs failed without the fix.

**Cost.** Released data stays until the first chores after the definition has come.

**What is left.** A marked copy on a node that was no keeper of it is cache, and can be evicted meanwhile. That is part of [K14](k14-unheard-plan.md).

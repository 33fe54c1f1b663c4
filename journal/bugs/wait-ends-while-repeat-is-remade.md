# A wait ended while its repeat was being made again

**Found by** a tester that is a model, on real nodes. Over a slow link, `wait` exited 2 for two plans of one name, or 1 for a cancelled supplier. [Its report](../../tests/bugs/wait-ends-while-repeat-is-remade/README) has the details.

**Cause.** The new round's header and the old round's stop arrive long before the new file.

**Fix.** A task that has given way to a rival reads as waiting until the node has that rival, and [keeps orders for it](../decisions/rounds-are-one-class.md#orders-in-the-gap). A mere header beside a repeat does not make its name ambiguous.

**Test.** `a_repeat_whose_next_round_is_on_its_way_still_waits_and_takes_orders` in crates/core/tests/nodes/standing/renewals/rounds.rs failed before.

**Cost.** If the new round's file is lost with its only node, the old round reads as waiting and does not run. Cancel and revise it.

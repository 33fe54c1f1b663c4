# Inputs that nobody had kept urgent ones from being asked for

**Found by** a tester that is a model, with [a script](../../tests/bugs/absent-inputs-crowd-out-present-ones/README).

**How it showed.** A rover held 10,000 tasks that lacked an absent rover's frames. Seven of ten urgent tasks were late on idle nodes, for want of tables that the linked lander had.

**Cause.** A node asked for 512 names in the order of their hashes, and moved on every 30 minutes. It also went through new tasks 2,048 at a time by their ids, which the tester's size hid.

**Fix.** Each plan and urgency has an even share of [the window](../decisions/windows.md), and of the tasks that are gone through. Every new name gets a short trial. Inputs that are fetched ahead are sure of an eighth of the places.

**Test.** `absent_inputs_hold_up_none_of_another_plan` and `every_input_is_soon_asked_for_once`, in crates/core/tests/nodes/fetches/ballast.rs, and those of `Window`.

**Cost.** The wants are published once more for every 256 absent names.

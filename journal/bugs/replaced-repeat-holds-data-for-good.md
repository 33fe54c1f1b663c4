# replaced-repeat-holds-data-for-good

[Sweeps](../decisions/sweeps.md) have since closed this.

**It is open.** A tester that is a model found it on real nodes, at 19d43c4.

**How it shows.** A standing plan is paused and resumed, and an ordinary plan then replaces one of its repeats. That repeat's inputs are released sols
later, and the landers keep them for good. `why` gives a wrong reason.

**Cause.** A retry keeps its repeats "to make" until each has been made or left out (`numbers_to_make` in `plans/standing.rs`). Only the home
notes that it left one out, and it tells nobody. So every other node takes the repeat as still to come, and spares its inputs.

**Why it was left.** Two fixes were weighed, and neither was tried in code. Each turns kept data into lost work in some history.

- Every node could leave out a repeat whose names it knows to be taken. But a cut-off home that has not heard of the other plan still makes the repeat, and its inputs would be gone.
- The home could publish its choice as a cancel of that repeat. But that would cancel the same repeat where a stand-in has made it.

A safe fix needs a new kind of fact, that a home has left a repeat out. The fault costs only disk space.

**Test.** `the_input_of_a_replaced_repeat_is_released_though_the_plan_was_once_paused` in crates/core/tests/nodes/known_issues.rs is expected to fail. Its control, with no pause, deletes the data.

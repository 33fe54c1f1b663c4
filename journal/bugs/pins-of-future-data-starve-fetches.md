# Pins of data to come held up fetches and inputs

**Closed** by [asking for all pins at once](../decisions/undoing-names-what-it-undoes.md#pins-among-pins-of-data-to-come).

**Found by** a tester that is a model, on real nodes with all links up. It is in 0.3.0 too.

**How it showed.** A rover pinned 10,000 frames of a coming sol. After three hours a task that was due in one still waited for ten small inputs on the lander beside it. With 100,000 pins,
half of its fetches expired unmet.

**Cause.** Inputs, fetches and unmet pins took turns in one window of 512 names, for up to half an hour each. The turns counted from the node's start, so a node that restarted often never
came to the last names.

**Fix.** Inputs go first, then fetches, then pins. Each kind is sure of a quarter of the window, and takes its own turns. The turns of fetches and pins follow mission time.

**Tests.** `pins_of_data_to_come_hold_up_no_fetch_and_no_input` and `every_pin_has_its_turn_on_a_node_that_restarts_often` in crates/core/tests/nodes/fetches.rs.

**Cost.** While a node lacks hundreds of inputs, a round of its pins takes up to four times as long.

**What is left.** A pin of data that exists still waits its turn among pins of data that does not: up to 10 hours among 10,000. A test in `known_issues` there shows it. The turns of over 512 missing inputs still begin anew at a restart.

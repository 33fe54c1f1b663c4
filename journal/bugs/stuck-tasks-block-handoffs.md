# Tasks that no peer could take hid those that one could

**Found by** a tester that is a model, with [a script](../../tests/bugs/stuck-tasks-block-handoffs/README).

**How it showed.** Behind 12,000 tasks that waited for an absent rover, 33 of 200 sound ones never got their second run, on idle and linked nodes.

**Cause.** A round cut the misfits to the first 4,096 before it asked which could go. Ready and blocked tasks were cut the same way.

**Fix.** All three are sifted first, with one question for up to 64 alike neighbours. A round asks at most 16,384 questions. Among misfits the next round goes on from there, also in a later contact.

**Test.** `second_runs_that_wait_for_an_absent_node_hold_up_no_other`, in crates/core/tests/nodes/fetches/ballast.rs.

**Cost.** A round may ask four times as many questions, where no neighbours are alike.

**Left open.** The steps that a chain left behind are still cut at 65,536 before they are sifted. They go on when their input comes.

**A wrong guess.** The test first kept its stuck tasks to named `nodes`, and passed without the fix. It now gives them a kind that the peer lacks.

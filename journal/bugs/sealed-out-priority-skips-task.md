# A task is skipped if a seal rules out the input of its priority

A tester that is a model reported it, beside [the same fault for an empty input](empty-priority-finding-empties-gather.md).

**How it shows.** A task has all that its program reads, and takes its `priority` from a name that a seal leaves out. It is `skipped`, though a priority should decide only when it runs.

**Cause.** `Block::needed_inputs` includes the priority's input.

**Fix.** Any task does without that input, as a gather does without one of its own, and has its `least` priority.
If the name turns up late, the result is not flagged, and runs with and without it count as equal.

**Tests.** `a_task_runs_though_a_seal_rules_out_the_input_of_its_priority` in crates/core/tests/nodes/seals/findings.rs failed before.
The test after it has the late name, and was not run without the fix.

**Cost.** A task that an earlier release skipped stays skipped. The swarm's priorities come from the frame that the task reads, so it never meets this case, and the audit still expects a skip.

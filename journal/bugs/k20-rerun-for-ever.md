# K20: a task reruns for ever on an input with a false manifest

**Found by** fuzzing messages, at seed 170 of `nodes_survive_damaged_messages_that_decode`.

**How it showed.** Seeds mean other things once the code changes, so 248cb64, which recorded the fault, was built again. There seed 170 runs `map/7` over twenty times.

**Cause.** Not the run that never happened, as had been guessed. The damage hit the plan's definition, so some nodes called a task's output `mesh/7` and others ``mes`/7``. A node then held a result under a name that its task does not make. A refusal looks results up by the task's name, so none reached that copy, and each run that was built on it was refused and made again.

**Fix.** e792619 had fixed it for another seed, by putting such a result aside as it is stored, and the journal was not corrected. With that rule alone added to 248cb64, seed 170 passes.

**A new fault.** The deep run had not been repeated since, and now stopped a node at seed 109: a peer's bid for a task past the end of its plan. `review_bids` now looks only at the tasks that the plan has. All 10,000 seeds of the deep run then passed.

**Tests.** In crates/core/tests/nodes/manifests/untruths.rs. `a_bid_for_a_task_past_the_end_of_its_plan_is_ignored` failed without the fix. `work_ends_though_an_input_names_a_run_that_never_happened` tries the first guess, and needed no fix. A first form of it forged the run before the votes. They split between the true run and the false one, as in [K9](k9-split-votes.md), and nothing was run again.

**Cost.** None.

# A far rover sealed a folder of results, and their readers were skipped

A tester that is a model (power cuts, large fleets and clients) found it on real nodes: 130 nodes, ten landers in a row, all links up. With 128 nodes it does not show.

**How it showed.** A plan in basin 1 had made `site/mesh`. A rover in basin 10 sealed `site/`, and a later reader of `site/mesh` was
skipped because its input "will never exist".

**Cause.** Neither the sealing rover nor the reader's had the definition, so neither saw a task with an output there.

**Fix.** Every node has every definition: see [far-nodes-serve-work-on-withdrawn](far-nodes-serve-work-on-withdrawn.md) for the cost.
The seal is refused, as in a small fleet.

**A second bug behind it.** I took that for the whole fix, but the script still failed: the reader now waited, with its input
accepted and all links up. A token waits for word of where its lead input is. `announce_site` speaks only for tokens that the node
knows, and `announce_from_afar` spoke only for raw data. The one test of a far result had it as a second input, which is fetched.
`announce_from_afar` now speaks for any lead input that the reading plan does not make itself. That makes the reader's plan
crossing, as raw data does.

**Tests.** `a_far_rover_refuses_to_seal_a_folder_of_results` and
`a_far_basin_s_result_calls_the_token_of_a_task_whose_lead_input_it_is` in `sim/tests/sim/basins.rs`. Each failed before its fix.

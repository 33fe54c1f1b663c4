# A sound node was blamed beside one that keeps restarting

**Found by** a model, in [swarm seed 3045120052](../runs/seeds-of-0.8.0.md#a-node-that-keeps-restarting-counts-only-agreements).

**Cause.** A check that agreed counted after one run, and one that differed only after two. A node whose second runs never ended had a clean record for a kind that varies, and was the control for its like.
By reading, a second run that failed, gave way to urgent work or was no longer wanted dropped the difference too. It is the mistake of [unsure checks](unsure-checks-blame-a-sound-node.md): what a check finds decided whether it counts.

**Fix.** Every check counts when its first run ends, and as *unclear* if that differs. A sure second run turns that into wavering or a contradiction. Unclear checks count against no node, and as differences among the controls.
So a control shows at least the share of differences that it would with all second runs, and a suspect at most that. This also ends the lean where only some runs are unsure.

To save the open check with its first run would have served only restarts, and its two runs must be close together.

**Cost.** A verdict is a little harder beside a node whose second runs do not end. No check is added, and no format changes.

**Tests.** `a_check_counts_once_however_its_runs_end` has nine endings, and failed before at the power cut. Its unsure endings passed before, and had no test.
`a_varying_kind_gets_no_node_blamed_beside_one_that_keeps_restarting` failed before too.

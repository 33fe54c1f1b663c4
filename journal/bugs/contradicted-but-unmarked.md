# A result that a check has contradicted has no mark, if no node can be blamed (open)

**Found by** testers that are models, as one of [the limits of the checks](../decisions/checks.md#limits).

**How it shows.** Two of four rovers have a stuck bit, and only the lander can check them. It contradicts both, so it is the likelier to be at fault, and there is no verdict.
The kind gets a warning. The results that differed are neither flagged nor in doubt, and nor are the thousands that were not drawn.

**Tried,** by [a patch](contradicted-but-unmarked.patch), on this case and on three tests of crates/sim/tests/sim/checks.rs in which no rover is faulty. Those allow ten flags.

| A contradicted result is flagged | Two stuck rovers | The checker has a passing fault | Outputs name their host | Outputs have the date |
| --- | --- | --- | --- | --- |
| Only the first two, as now | Unmarked | Passes | Passes | Passes |
| Always (`TRY_ALL`) | Those are flagged | 157 right results flagged | 177 flagged | 46 flagged |
| Once the checker has borne out eight results of other nodes (`TRY_BORNE`) | Not all are marked | Passes | Passes | 27 flagged |

Neither was kept. A flag cannot be taken back, and the checker sees the same in all four histories. An inquiry also stops at 24 differences, so either rule would mark about one in a hundred of a stuck rover's results.

**What is left to try.** A mark that can be lifted: the checker posts its print, the result counts as in doubt, and a third node fetches the inputs to settle it. That needs a new kind of post, and checks that move data.

**Test.** `known_issue_results_that_a_check_has_contradicted_are_marked_though_nobody_is_blamed` is expected to fail.

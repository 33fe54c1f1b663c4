# Unsure checks got a sound node blamed

**Fixed.** A model found it in swarm seeds 2345020031 and 3045020038, two of [512 that were begun](../runs/seeds-before-the-last-fixes.md) with a kind whose bytes vary.

A check by an unsure run that differed was thrown away, since the run may have been cut. One that agreed was counted.
So a node whose runs are all unsure showed a clean record for a kind that varies, and served as the control for a like node that counted both.
In the second seed, rover-4 had wavered in 25 checks of 31, and rover-5 had counted only agreements. Fisher's test assumes that no outcome decides whether a check counts.

By reading, the same bias could give trust back to a node that still had a stuck bit.

| Option | Outcome |
| --- | --- |
| Count an unsure run that differs as wavering | Not built. A node whose outputs are cut would be blamed, or a steady kind said to vary |
| Forget a node's agreements when such a run differs | Not built. The agreements since the last difference are still no fair sample |
| Count no first run that is unsure | Chosen. If it agrees, it still clears a result that is in doubt |

A node that knows its runs to be unsure now draws no checks but those of results in doubt, since nothing that it found could settle a question.
If it is found faulty, only an operator can trust it again.

**Left.** A difference was still dropped if its second run was unsure and differed too. That takes a node on which only some runs are unsure. It [now counts as unclear](spot-check-seeds-that-fail.md#nodes-whose-runs-are-unsure), and [every check counts once](checks-that-never-end-blame-a-sound-node.md), which a test shows for each way in which its runs can end.

**Test.** `a_kind_that_varies_gets_no_node_blamed_beside_nodes_whose_runs_are_unsure` failed before.

**The first fix went too far.** It stopped an unsure node from picking any check. A second reader, a model, saw that such a node's runs are sure if the kind checks
its writes, so that a stuck bit in such a kind was no longer found. Now it leaves out only the other kinds. `also_by_unsure_ones_if_the_kind_checks_its_writes` failed
before. The same reader had the audit's excuse for "this kind varies" cut down to the documented limit: a faulty node without a like, or two faults that are a quarter of like nodes.

# Showing a faulty node, and ordering by it

A verdict is of no use unless a planner sees it and can act on it. Before, no order could choose by the node that made a result.

| Question | Choice | What lost, and why |
| --- | --- | --- |
| Which results `--ran-on` takes | Those that only that node is known to have made | Every task that it ran. A withdrawal is for good, and bytes that a second node gave too are not its doing |
| Where that is worked out | On the node, as a selection | A listing and then an order, in the client. It would miss tasks that the node does not follow, and each client would need the logic |
| Revisions | A withdrawal by node reaches them, and replaced results too. A redo names them in a warning | As for names, where a withdrawal takes just what is named. All that the node made is suspect |
| What plain `trust` does | It forgives, and lets checks judge anew | Trust for good, which is `--always`. As the default it would turn the guard off after each repair |
| A plan's results in doubt | The count from the node's last look, up to half an hour old | Counting at each `status`. That looks up a name for each of the node's results, in every plan, on the node's thread |
| Where bytes differ | One pass over both archives, shared with `try` | Unpacking both, as `try` did. That takes room that a rover may lack |

## The checks

The audit counts a verdict against a node that has had no fault as a `wrong_answer`. The swarm draws bad nodes only in a new family of seeds,
so the others keep their draws. A node checks 1 run in 50, and an ordinary case has too few tasks for that, so this family adds 100 or 300 of each kind to a plan.
A verdict is still rare: 8 of the first 101 seeds had one. A case in which most nodes give wrong results looks like a kind that varies, and blames nobody.
One of those seeds [failed](../bugs/sole-host-with-a-stuck-bit.md), and three were stopped after five minutes on an overloaded machine.

The progress check once demanded the announcement of a lone result on a flagged input. That cannot be demanded, since the check of announcements forbids it
until a second run agrees. The excuse that replaced the demand held even where that run could still be made. It now holds only while no member of the group
is left to make it, which `a_lone_result_on_a_disputed_input_is_not_announced` shows from both sides.

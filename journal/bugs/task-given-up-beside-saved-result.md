# A task was given up beside its saved result

**Found by** `corvid swarm --seeds 2535150054`, which failed on the same task in 0.7.0 and in five later builds. A model traced it.

**How it showed.** `first/1/1/3/3` had a saved result from lander-1, and read `failed`. Nine other runs of it were lost on lander-2.

**Cause.** The task has `verify`, and only those two hosts, so the saved result is one of two that it needs. Lander-2 crashes about every three hours, for four days, and a run there would take 13,500 seconds, where its longest start lasts 12,900.
So [both rounds were lost](lost-task-reads-failed-and-then-finishes.md#what-no-fix-can-end). But between them the node went down four times with no task running, and nothing weighed that.

**The wrong guess** had been that witnesses heard of the failures before the result.

**Fix.** A node that starts after a crash waits until all that it was running has finished, anywhere. It then marks its other lost runs as *by chance*. Those still count, but giving them back does not use up the retrial.
Two more rules make sure that there is a pause in which to see that. A loss is given back only once no other has followed it from one look to the next, and once its node has stayed up for twice as long as it did with the task.
Before, the first loss of a round could start the clock, so that the next round followed at once.

| Option | Verdict |
| --- | --- |
| Excuse those losses | Argued. The task would run again at once, and a storm would put hundreds of runs into every ledger |
| Take any crash without the task as evidence | Argued. Two tasks that kill their node would clear each other for ever |
| Judge by the node's other starts, with no new mark | Argued. Other nodes cannot tell a clean restart from a crash |
| **A mark, from the node itself** | Chosen. It takes a bit that only a program's failure used, which 0.7.0 keeps and ignores |

**Tests.** `a_task_does_not_fail_for_a_node_that_goes_down_without_it_too` in crates/core/tests/nodes/failures.rs failed before, and again with the mark alone. The two after it pin the limits.
They replace the test of the seed. There the task now reads `waiting` to the end, and the swarm still demands a result, though its host never stays up for long enough to give one.

**Cost.** A task that kills a node which also crashes by itself gets up to ten more rounds, and so does one that can never finish between crashes. `wait` then lasts up to two weeks. A retrial after long runs comes later, by a day at most.

**What is left.** A task still fails after those ten rounds, or if its node goes down only under its runs.

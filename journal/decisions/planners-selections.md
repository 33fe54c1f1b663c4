# Saying which tasks, names and hours a planner means

Four small designs, each prompted by a wrong action or a wait without end. None is on a critical path, so
they were chosen by argument and checked by tests on real processes. Nothing here was timed against a rival.

## An order under a filter

With the console filtered to 2 failed tasks, Cancel cancelled all 37, because an order could select only by name.

| option | verdict |
| --- | --- |
| Send the names on the page | A filter can pass 200,000 tasks, and a page holds 50 |
| Send the filter with the order | Tasks change state while the dialog is open, so the order would hit tasks that were never counted |
| Send the filter and the count, and refuse if it has changed | On a busy plan it would nearly always refuse |
| Resolve the filter to ranges of indices, and send those | Chosen. What was counted is what is ordered, and tasks in one state mostly lie in runs |

A selection of over about half a million separate runs exceeds a JSON body's 8 MiB, and is refused.

`stuck` is a filter and not a state. A new state would change the counts that scripts add up, and finding
stuck tasks costs a match for each failed or cancelled one, which a plain listing should not pay.

## Inputs that can never exist

An input `mesh/1/a.obj`, inside the folder that the task `mesh/1` writes, waited for ever. Making it work
would give a name two meanings: `site` and `site/0` can already both be datasets, and a node cannot know that no
cut-off rover holds the second. So a task reads the folder whole, and `get --file` names the file apart from the dataset.

Refusing every input under a task's name would break the plan in which `site` gathers `site/{0..9}`.
So an input passes if a task makes it, or if the enclosing task is built on names under its own. A plan that
reads raw `site/0` and has an unrelated task `site` is now refused, though it could have run. A property test
holds the rule to a naive expansion.

`*` is legal in a name, so `{*}` spells it. Both `{*}` and `{3,5,7}` were errors before, so no stored plan
changes its meaning. The refusals are made only at submission.

## Throttles ahead and from afar

A throttle was a record on the node's own disk. One for another node must travel, so it is now also a shard.
A single latest value would lose one of two that were set out of each other's reach, so the shard is a set,
bounded by keeping the last 100. Each replaces the one before as it begins, as an immediate throttle always did.
Mission time decides only when one begins. The local clock then times it, so a correction of mission time
cannot lift a throttle that protects a battery.

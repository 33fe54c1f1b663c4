# Plans stay templates

## The problem

A sol's plan has 200,000 tasks, and every node in the basin needs it. It must cross a 90-second
contact along with everything else. Each node also asks two questions of every dataset that it stores:
which task makes this, and which tasks need it?

## Options

The second row is what we built. The first was measured by giving the same engine a plan with one block
a task, which is how a spreadsheet arrives. Both are single runs of the `plan_speed` example, on a busy
machine.

| 200,000 tasks as | Bytes to send | Index on each node | Check | Producer | Consumers |
| --- | --- | --- | --- | --- | --- |
| one record a task, in hash maps | 506,018 | 207 ms | 198 ms | 268 ns | 364 ns |
| 62 templates, matched | 693 | 0.3 ms | 0.2 ms | 293 ns | 300 ns |

Matching costs about as much as a look-up in a large hash map, so expansion buys nothing. At 250 kbit/s
the expanded plan would take 16 s of a contact.

We did not try regular expressions. They cannot say "a number from 1 to 60" compactly, or that two holes
hold the same value, and they report one match where `{a}{b}` can have several.

## How it works

- A task's index is a mixed-radix number of its block's variables. Rendering divides; matching tries each
  value of a hole in turn and adds its digit. Neither keeps a table of bindings.
- Templates are found by a hash of the literal text at their two ends. A plan has only a few distinct
  lengths of those, so a look-up is a few probes. Literal names share the map.
- A variable with one value becomes literal text. That gives each of the 60 per-rover blocks its own key.
- Two templates are compared hole by hole. "Disjoint" is certain; "may overlap" is exact for ordinary
  names. Only blocks left in doubt are expanded to look for repeated names and cycles.

## What changed on the way

Indices first followed the order in which `each` was written. Token state is stored in runs of indices,
so a planner who wrote the rover's variable last would have cut every lot into single tasks. Now the
variables of `near` change slowest, then those of the leading input. Plans without `each` are grouped by
kind and `near` for the same reason.

## Limits

- Urgency flows between blocks, not tasks. If one urgent task needs one output of a large block, the
  whole block becomes urgent. A doubtful overlap counts as a need.
- Many blocks that differ only between two holes share a key, and are tried in turn. Indexing stops with
  an error after 20 million comparisons.
- A plan of one row a task misses the 0.1 s that a templated one meets: see [raw speed](raw-speed.md#rows-were-checked-as-templates).

Reading a CSV plan's rows on a second thread was tried, since that is a fifth of the work. It lost: five plans of 200,000 rows took
8.1 to 10.3 s of CPU, against 4.6 to 5.6 s on one thread, and longer by the clock too. The likely cause is that every string is then freed by
another thread than the one that made it.

## How we know that it is right

`crates/core/tests/plan.rs` compares rendering, matching, the checks and urgency with a naive expansion,
on 1,500 seeded plans each. The plans have adjacent holes, padding, repeated variables and empty values.

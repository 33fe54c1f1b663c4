# Reading and steering plans that react

Outputs, [editions](editions.md), revisions and [gates](gates.md) are all made of ordinary tasks. That keeps the promises, but leaves
the planner with tagged names, marker bytes and several plans for one file. This page is about how the commands hide that, and what it costs.

## Decisions

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| How does the outlook say that it cannot tell? | As further limits, listed apart as `doubts`. Their tasks count toward `high` only | A share of "unknown" in each future: the same figures for a second path through the model |
| How does a home know that a task runs? | A message after each load, only if a run lasts 5 minutes or more | A mark in the ledger would double the facts of every task. Inferring it from the load works only for a node with no queue |
| What does `get --best` do if a fuller edition is on its way? | Waits until `--timeout`, then takes what is here and says so | Taking what is here at once makes `edition` followed by `get --best` give the old map |
| How is a revised plan listed? | As index ranges of ordinary plans, which page as before | A listing by plain name needs a pass over all names for each of 20 pages |
| Where does an order for a revised plan go? | To the tasks that now stand for the named ones. A withdrawal does not, since it is for good and often meant for the old results | At first orders went to the named plan alone. A model that tested it found that `retry` then ran the replaced tasks, and `cancel` left the revision running |
| What becomes of an outdated file in a download's folder? | It is fetched anew if it has a successor, and otherwise named as a failure | Deleting it: nothing tells it from the planner's own file. Leaving it: new previews stood beside old clouds, with exit 0 |
| Where does a read-only credential come from? | A hash of the full one | A second file needs `init`, a setting and a restart on every node. The price is that both are revoked together |

## Acceptance on real nodes

One rover had 90 s at 250 kbit/s every 10 minutes, at 60 times the speed. Each case ran once. The tests in
`crates/corvid/tests/planner/reacting` assert the order of arrival on such a link, so that they need no clock.

| | 0.4.0 | now |
| --- | --- | --- |
| A 3 kB preview beside 24 MB is accepted in contact | 9 | 1, after 9 s |
| One of 12 clouds of 2 MB, asked for between contacts, comes in | | the next |
| The best of 12 meshes comes in contact | 6 or 8 | 1, with priority 9 or 7 against 3 to 6 |

## Time for 200,000 tasks

Seconds through the commands, with the test build on four real nodes. The machine was shared, at twice its cores' load, and each ran once.
So only a factor of three or more means anything. *Rows* is a JSON file with one entry a task.

| | `check` | `submit` | `status` | `get --plan`, nothing done | Python's `tasks` | `cancel` 9,999 names |
| --- | --: | --: | --: | --: | --: | --: |
| plain | 0.14 | 0.17 | 0.02 | 2.3 | 3.7 | 0.03 |
| two outputs | 0.11 | 0.40 | 0.01 | 2.0 | 4.3 | 0.07 |
| gates | 0.44 | 0.18 | 0.02 | 2.3 | 4.3 | 0.15 |
| plain rows | 2.5 | 1.2 | 0.01 | 1.8 | 4.3 | 0.03 |
| rows with two outputs | 10 | 4.0 | 0.02 | 2.5 | 4.2 | 0.18 |
| rows with gates | 14 | 2.6 | 0.02 | 2.5 | 4.6 | 0.30 |

| | templates | rows |
| --- | --: | --: |
| Revise one task | 0.8 | 1.6 |
| Revise all, from Python | 2.1 | 4.7 |
| `status` of a revised plan | 0.17 | 0.19 |
| `edition` of a gather of 200 gathers | 0.7 | |
| `get --best` of it, or Python's | 0.6 | |

Four gaps were found and closed:

| Gap | Before | After |
| --- | --- | --- |
| An edition kept its task's far deadline, and so queued behind 360 tasks of the backlog | 200 s | 14 s, for 22 s of work on two slots |
| An order by the written name searched the templates for each name | 2.3 s | 0.07 s |
| 100,000 rows with two outputs | refused | 4 s |
| A gather with no edition counted as one lacking input | "41 of 21158" | "41 of 199800" |

`check` of rows with outputs or gates was the worst that was left.

### Checking rows

`check` kept a block with its templates for each row, where a node keeps a table. It now reads the table too. Rows with outputs or gates then still took
440 MB, since each had a set of keys of its own, so neighbours now share one. Three alternating runs of `check --fleet` with release builds gave the same plan hashes, and:

| rows | CPU seconds before | after | MB before | after |
| --- | --: | --: | --: | --: |
| plain | 2.1 to 3.0 | 1.0 to 1.7 | 594 | 76 |
| two outputs | 5.0 to 5.8 | 1.7 to 2.4 | 943 | 83 |
| gates | 6.0 to 6.6 | 2.9 to 3.5 | 990 | 125 |

These are seconds for 200,000 tasks that wait for their inputs, on three real nodes. The old and the new build ran side by side, once, at over three times
the machine's load. So only a factor of two or more means anything. `status` and `why` before the revision took 0.04 s at most.

| | `check` | `submit` | `tasks` | revise one task | then `status` | then `cancel` | Python's `check` | Python's `submit` |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| plain, template | 0.1 → 0.2 | 0.2 | 1.4 | 2.9 | 0.8 → 0.5 | 1.1 | 0.1 | 0.1 |
| plain, rows | 3.6 → 2.5 | 1.6 | 2.0 | 2.2 | 0.5 → 0.1 | 0.4 | 2.8 | 3.1 |
| outputs, template | 0.1 → 0.1 | 0.4 | 1.6 | 4.4 | 1.2 → 1.1 | 1.2 | 0.1 | 0.1 |
| outputs, rows | 7.7 → 3.2 | 2.5 | 1.8 | 3.0 | 0.6 → 0.1 | 0.8 | 3.0 | 3.4 |
| gates, template | 0.2 → 0.1 | 0.1 | 1.2 | 2.9 | 0.9 → 0.5 | 0.8 | 0.1 | 0.1 |
| gates, rows | 8.9 → 6.1 | 2.6 | 1.6 | 4.5 | 0.5 → 0.1 | 0.3 | 4.0 | 4.8 |
| editions, template | 0.2 → 0.2 | 0.1 | 1.6 | 3.9 | 0.6 → 0.6 | 0.8 | 0.1 | 0.1 |
| editions, rows | 7.3 → 3.6 | 1.5 | 1.3 | 2.4 | 0.4 → 0.1 | 0.5 | 3.4 | 3.0 |

`status` of a revised plan now looks only at the names that revisions make. That gained nothing clear for templates, probably because the search
for replaced inputs still spells out every task. Revising one task of a template is the worst that is left: it compares all 200,000.

## A wrong guess

The demo stalled in 2 of 10 runs once meshes had a gate, and the new rules were suspected. The rover had been cut off before the
mineral library reached it. That race was old, but until then only unimportant tasks had needed the library. A gate makes all that its finding reads
an input of everything behind it.

## Breaking each rule

Many of these features' tests had never been seen to fail. So 23 rules were broken in one build, each by an environment variable, and
the feature's own tests were run. The swarm was left out. Six breaks went unnoticed, and now have tests.

| feature | noticed, and by how many tests | unnoticed |
| --- | --- | --- |
| Outputs | One process makes all (5), sent on request (5), torn sets are compared (2), a priority of its own (1) | |
| Editions | `least` (2), a lander stands in (1), no provisional input (1) | No flagged input |
| Revisions | Readers follow (6), the tag covers the plan (4), replaced tasks are cancelled (3) | A failed or withdrawn task runs again. A new version runs again |
| Gates | A gather leaves the empty out (4), priority (3), a closed gate starts nothing (2), `amend` outranks a finding (1) | One empty input of several empties a task. An empty finding closes a gather's gate |
| Authors | The name is kept (2) | An order for scattered tasks is not blamed for those between them |
| Read-only credentials | No change (1), no priority (1) | |

The provisional input and `amend` were noticed only by tests of something else, so they got their own too.

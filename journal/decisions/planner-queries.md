# Answering planners without holding up the node

Every question is answered from the state that one thread owns, and that thread also serves the
90-second contacts. The figures are from `cargo bench -p corvid --bench responses`, on a busy host;
[past runs](../runs/past-runs-for-speed.md#response-times) has later ones.

## How the problem showed

The first benchmark submitted 3 million tasks and asked about them while all were waiting. A plan
in that state has few runs, and status took 0.6 ms. Taking that for the cost at
scale was wrong. With the tokens of a fleet in the middle of its work, status took 20 ms, all of it
on the node's thread, and each open console asks for it every second.

So the benchmark got a second client, which asks for the node's health in a loop. Its longest wait
is the *stall*. These are medians of five, in milliseconds, at commit 71a96c3 and at 1d7f7fb.

| on 1,000 nodes and 3 million tasks | time before | stall before | time after | stall after |
| --- | --: | --: | --: | --: |
| submit 200,000 CSV rows | 2,034 | 1,433 | 1,557 | 693 |
| change the priority of all tasks | 550 | 547 | 715 | 37 |
| submit 200,000 tasks as a template | 241 | 238 | 59 | 53 |
| redo one task | 148 | 145 | 37 | 30 |
| 10,000 datasets | 172 | 57 | 154 | 8 |
| status | 20 | 19 | 18 | 0.5 |
| `init` | 6,706 | | 1,147 | |

## What was chosen

- **Snapshots for passes over a plan.** Batches are shared and copied on write, so a `PlanState` costs
  one reference for each 2,048 tasks. Counts kept up to date in the ledger would make status
  constant, but every merge on every node would pay for them. That was not built.
- **Turns for long pages and large orders.** A page is made 500 rows at a time, and an order is given
  65,536 tasks at a time. Each part of an order waits for its own commit, which is why it got
  slower. An order is no longer one write, but other nodes always heard it in parts.
- **Withdrawals are traced forwards, once.** Each read used to walk up all that its result was built
  on, once anything at all was withdrawn: 13 ms for a result with 10,000 inputs, and more in
  proportion. Now the tasks built on withdrawn ones are found when a withdrawal or a plan comes, on
  another thread, and a read looks one up. A read waits for that, so it never serves a result on
  old knowledge.
- **Neighbours tell their queue and disk with their load.** The profile, which reaches the whole
  fleet, stays at three hours: each renewal is gossiped to every node.
- **One commit for a page of metrics** (`2027dde`). The page takes two queries, and on a busy node each cost a commit.
  The first no longer waits for the disk. That reveals nothing unsynced, because the second comes later and does wait.

## What did not help

- **Finding a prefix through the name's template** (`Plan::tasks_under`, in commit 40572a3). It skips
  whole branches of a template with several holes. But for `mesh/{i}` it spells out all 3 million
  numbers, and it did so for every page: 90 ms for a first page that had taken 7. A plain scan that
  stops when the page is full replaced it.
- **Printing one page while the next comes** took a listing of 3 million tasks only from 16.3 s to
  14.9 s, which is within the noise. The rest is making and parsing JSON.

## No catalogue

A planner would like `ls` to cover the fleet. A sol has 200,000 results and tens of thousands of raw items, and
their names travel only in manifests, with the packs. Sending each to every node would undo what
keeps a rejoin small. For results, the plan and the tokens already give the state, the maker, the
inputs and the destinations, so `where` and `lineage` use those. Raw data that is elsewhere stays
unknown until it is fetched.

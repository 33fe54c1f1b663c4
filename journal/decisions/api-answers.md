# What the API answers, and what it declines to

## The problem

A planner asks one node, which may have been cut off for 30 hours or started on an old disk. It has
to answer at once, about plans of millions of tasks, on the thread that also runs the protocol, and
never claim more than it knows. The figures here are from real processes on a shared 32-core machine
under heavy load; [past runs](../runs/past-runs-for-speed.md#response-times) has later ones.

## Decisions

**Age goes in every answer.** Each has an `as_of`, and each node that it names has the age of its
last word. No task is listed as "running": token state does not record it, and from afar it would be
a guess. Only `why`, asked of the holder, says so.

**Catching up is a refusal, not a warning.** Scripts ignore warnings. Raw data and accepted results
are served anyway, because they are final. One gap follows: a node on an old disk can serve an
accepted result whose withdrawal it has forgotten, until its first sync, just as a cut-off node that
never heard of it can. A fleet of one never syncs, so it counts as caught up.

**Status sums the ledger's runs.** A just-submitted plan of 3 million tasks takes 0.4 ms, and one of
200,000 takes 0.3 ms. With 100,000 scattered cancels it takes 19 ms. Counters kept up to date on
each merge would be flat, but they are a second truth that every rule must maintain. We did not
build them. The sum is now made [away from the node's thread](planner-queries.md).

**Listings scan a snapshot.** The node's name index is keyed by hash, so it cannot list by prefix. A
sorted index would cost every rover memory for the sake of a rare question. Instead the node hands
out its manifests, which are shared and cheap to take, and another thread picks the page. That costs
37 ms a page among 200,000 datasets, so listing millions that way would be slow. A lander's old packs
have a sorted index on its disk instead.

**Withdrawal is traced, not marked.** Marking everything downstream would miss plans that come
later, and would break up the runs that keep token state small. Each node
[follows the plans](planner-queries.md#what-was-chosen) instead.

**Names never go in a URL's path.** Clients and proxies rewrite `..` and `%2F` there.

**Batches are frames, not JSON.** A single put waits for an fsync, 4 to 12 ms here. A thousand to a
request gave 25,000 to 34,000 a second, with no base64.

## What went wrong

| what we did first | how it showed | now |
| --- | --- | --- |
| Refuse an upload and drop its body | With a wrong credential, 14 of 60 uploads of 50 MB ended in "broken pipe" instead of the refusal. A test with one upload had passed | The rest of the body is read and discarded for up to 5 s. The test makes 20 uploads |
| Trust `tree=true` | A test bound a name, for good, to 14 bytes that no task could unpack | The archive is checked as it streams |
| Cut an upload only at the node's whole storage | Seen in review: a nearly full node would write all of a large item before refusing it | Past 1 MiB, the upload is cut as soon as it exceeds the room that can be freed |
| Count a task whose runs all differ as saved | `wait --until saved` exited 0 for a result that could never be read by name or accepted | It is failed once no further run can break the tie |
| End `wait` at the first failed or cancelled task | Cancelling one task made it useless for the rest | It ends when only stopped tasks and their dependants are left. Counting those took 51 ms for 100,000, so it is a call of its own |
| Check a plan in the API, and again in the core | For 200,000 CSV rows, 45% of the CPU time was on the node's own thread | The core takes the checked plan: 15%. Single runs took 2.2 s before, and 1.2 and 1.7 s after, on a node that held less data |

The benchmark misled us twice. It first showed 32,700 puts a second saved, because it took an empty
page for the end of a listing. Corrected, it showed 1,700, because the last few items sat in an
open pack for two minutes. Neither was the link's rate. `put --wait` closes the open packs, and now
so does the benchmark.

## What still misses

The goal for 200,000 rows was 1.2 s. An almost empty node met it in one run (1.18 s); one with ten or more
large plans takes 2.2 to 2.5 s. Such a plan also took a rover from 67 MB to 283 MB, until nodes kept
it [as a table](collapse.md#plans-of-one-row-a-task).

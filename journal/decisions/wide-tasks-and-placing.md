# Tasks with many inputs, and where a task runs

## Many inputs

A node kept, for each task that lacked inputs, a list of all that it lacked, and went through every list whenever it
published its wants. One task with 7,000 inputs cost over 25 times the CPU of one with 700, and 3,000 tasks that read
the same 3,000 froze their node.

Now each missing name is kept once. A result that does not exist yet is filed under its task, and moves when that is
done. Only the 512 names that are about to be asked for are looked at. Ten times the inputs cost 7 times the CPU
(simulated: 1.05 s and 7.4 s). Smaller squares went too: an input that many tasks share no longer has each of them
reviewed, a round of sharing looks up a bounded number of inputs, and a result waits for its last provisional input first.

What cannot be made small is the lineage. A result lists a hash for each input, and a run for each that was not yet
accepted: about 60 bytes an input, in memory, in the store and in one message.

| option | why not, or why |
| --- | --- |
| Share equal lists in memory | The store and the links still carry each: 6 GB for 14,000 by 14,000. |
| One digest for the whole list | `lineage` loses its hashes, and a run on provisional inputs could not be checked. |
| **Refuse at submission** | Chosen: over 200,000 inputs of one task, which no message holds, or 5 million among tasks with over 256. Stored plans still open. |

Other shapes were tried on four real nodes, on 32 cores with a load of 40 to 80. The figure is the slowest answer to
`corvid nodes` in the 20 s after the submission, in one run.

| plan | slowest answer | largest node |
| --- | --- | --- |
| 2,200 tasks that each read 2,200 | 0.4 s | 69 MB |
| 700,000 that each read 250 | 3.4 s | 157 MB |
| 5 million that read one | 2.8 s | 163 MB |
| 20 million without inputs | 1.3 s | 513 MB |
| 19 million that wait for raw data | 1.0 s | 59 MB |
| A chain of 200,000 rows | 0.2 s | 79 MB |
| 30,000 blocks with their own deadlines | 3.4 s | 123 MB |

The plans of millions took 4 to 6 s at first, to queue every task in one step. Putting off only the new duties was not
enough: a corrected estimate changes all the old ones, and two of these plans then gave no answer in 15 s. Now any large
review is spread over steps. A ready task still takes memory on its holder, about 100 bytes.

With 70,000 inputs the cost grows faster than the inputs again, though not in this code. The rover that gathers is over
its limit of cached items, and searches its whole shelf for one that it does not need.

That could not be shown again at 70231b3. On four linked rovers, a gather of 17,500, 70,000 and 200,000 results took 2.9, 11 and 20 s of
CPU (simulated, one run each, on a busy machine). With the gather on a rover that is not the home, 17,500 and 70,000 took 2.8 and 6.9 s.
The search was in none of the profiles' first ten entries, so it was left as it is. Gathers of 20,000 and 80,000 raw items took 7.3 and 28 s.
One of 200,000 was stopped after 44 s.

## The order of inputs

A token followed the first input. With 1 kB first and 16 MB second, on different rovers, 60 of 500 tasks were on time
(simulated), and now all are. Nobody knows the sizes of raw data when a plan is submitted, so no choice of the lead
could have fixed that, and the lead also fixes the numbering of tasks.

| option | why not, or why |
| --- | --- |
| Every maker announces its bytes, and the greatest wins | A lead that has yet to appear announces nothing, so a library on a lander would pull every token there. |
| Answer a want with the size | Wants name 512 inputs at a time, and the bytes have already begun to move. |
| **The maker of a large input bids, and the holder of the lead decides** | Chosen. A plan whose lead is its largest input writes no new fact. |

A bid is the logarithm of a size, in the byte that said whether a site was sure. An input's size is divided among the tasks that
share it. At first a bid took the site's place, and so hid the news of the lead until it was answered. Two special cases later, a task
still waited for good in swarm seed 43015614. A cell now keeps both, as a third variant of what was an `Option`, so older stores read as they did.

## Chains

A chain of 1,000 steps that read two rovers' data in turn paid four minutes a step, and 351 were on time (simulated).
The minutes were timers: news of a result did not renew the wants until the next chores, and the pack with the result
waited to be sealed. Both now happen at once for a node that is idle, and a step takes under 30 s.

No timer helps where contacts are rare, since each crossing waits for one. So a chain that would cross four times in 64
steps is minted on one node, which asks for all the raw data ahead. Only names that hold a node's name tell where
data will be. Anchoring the others too would drag one rover's frames to the node where the plan was submitted.

## The cost on ordinary sols

Simulated, seeds 1 to 4, as a share of the roofline, with one build in which each change could be switched off. The
sealing of wanted packs was on in all three.

| changes | `reference` | `tactical` |
| --- | --- | --- |
| None | 99.50% | 91.39% |
| Bids, and [urgency by task](urgency-by-task.md) | 99.53% | 91.38% |
| Those, and asking at once for a new result | 99.52% | 91.31% |

Asking at once lost about 100 tasks a sol in `tactical`, on three seeds of four. That is no more than seeds differ by for
any change, and it is kept for the chains.

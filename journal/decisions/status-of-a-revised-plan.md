# The status of a revised plan

**The problem.** With 100,000 of 200,000 tasks revised, `status PLAN` took 1.2 s of a node's CPU. Three of its calls find which tasks stand, at about 0.18 s each.
A third of the profile was look-ups of names in the revision's table. `wait` asks the same at every poll.

**The choice.** The answer follows from the versions' ids and what each replaces, and from no state. So the plan keeps the last one, with those as its key, and nothing has to end it.
Faster look-ups were not tried: the cost would still follow the revision's size.

| Node's CPU seconds, debug build, three runs | Before | After |
| --- | --: | --: |
| `status PLAN` | 1.22 to 1.27 | 0.71 to 0.76 |
| `status` | 0.68 to 0.75 | 0.14 to 0.17 |
| `GET /v1/status?latest=true`, asked again (one run) | 0.17 | under 0.01 |

**What is left.** `GET /v1/revisions` takes 0.31 s, and the profile is still mostly look-ups of names. The search for stuck tasks starts from every cancelled task, which each replaced one is, and asks for its makers and readers.
That depends on the ledger, so this key cannot cover it.

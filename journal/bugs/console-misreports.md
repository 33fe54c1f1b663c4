# The console misreported some states

**Found by** testers that are models, in Chromium, on 0.7.0. The first three showed on the command line too.

| What it said | Cause | What it says now |
| --- | --- | --- |
| "May miss: silent holders" of a retired rover, and after a restart that it may not have heard of the plan | The outlook treats a retired node as one that never returns, and named the loss as for any other | It cannot tell: the inputs may have been lost with that node |
| "May miss", where `status` said "will miss" | Only the console told guesses from facts | Both say "may miss" |
| 2 of 2 on time, with 3 of 5 witnesses stopped | The outlook never looked at witnesses | While too few are in reach, it cannot tell of tasks whose deadline the missing votes may not meet |
| Nothing, of a task whose outputs are all withdrawn | `why` only listed them | It says which are withdrawn |
| A waiting task "was built on" a withdrawn input | One phrase served all stages | It "depends on" that |
| Nothing, of a result that reads an edition | | `why` names the edition, if it is among the task's first inputs that `why` searches |
| "The full plan still runs", after its end | The text was fixed | A sentence that holds at any time |
| "Replaced", of a dropped result | One field serves both | The task's page says "dropped". Lists still say "replaced", and explain that as either |
| "Clean" above "5 wrong results accepted undetected" | The tile counted only broken promises | The wrong results are its headline |

**The witnesses.** Each absent one gets a trip home by the task's deadline, as an absent input does, and the task fares no better than the last trip that is needed.
The first guess was that a majority will do. The test's control was then late with two of five stopped, since a first term takes four. So the outlook asks the terms themselves. It does not allow for witnesses that have restarted.
Doubting every task while most witnesses are out of reach was not tried: a rover between two passes would then know nothing of any plan.

**Why a retired holder's tasks are not called stuck.** The tester expected "the input is lost". A frame of which no survivor heard [cannot be told from one that has yet to be put](../decisions/saying-that-raw-data-is-lost.md).

**Tests.** `nothing_is_expected_on_time_without_enough_of_its_witnesses` and `nothing_is_put_down_to_the_silence_of_a_retired_holder` in crates/sim/tests/sim/outlook/hindrances.rs,
the last three of crates/console/browser/derived.test.js, and the last of planning.test.js there.

**Cost.** While witnesses are missing, an outlook works out one more kind of task for each of them and each deadline.

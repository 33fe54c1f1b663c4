# A clash went unflagged where only rovers link a large fleet's landers

**How it showed.** In seed 3002000177 one name was put on a lander and on a relay, with other bytes. Four days later no node had flagged it.
Letters were suspected, and had no part in it. The seed's small limits give its eight nodes the scopes of a large fleet.

**Cause.** With scopes, stems and keepers' rolls went only to carriers. The seed's two pairs of carriers were linked by three rovers, so neither pair got the other's stems.
[Stems for undrained data](../decisions/stems-for-undrained-data.md) had closed this gap only for fleets without scopes.

| Option | Verdict |
| --- | --- |
| Every node takes stems and rolls | The simplest. But where rovers share a folder, each of a thousand would keep every name in it. Not built |
| A carrier tells the fleet that it is cut off from another | Every carrier of a split fleet would say so, and every rover would pay. Not built |
| **A rover takes them once the carriers that it and its neighbours meet seem not to reach each other** | Chosen. It reads only profiles that it has, and the rovers of other basins pay nothing |

Such a rover *ferries* (`sync/ferrying`), which is one more bit in its scope. It then carries terms and answers too.

**When two carriers have no link.** The first guess was a mean wait of two hours, as for a remote rover. But generated landers go up to 14 hours without meeting, and a scope never shrinks.
These are single runs of `gen --rovers 180 --groups 5 --grain 10 --seed 41`:

| Wait | Rovers that ferry | Metadata |
| --- | ---: | ---: |
| Never | 0 | 528.6 MB |
| Two hours | 178 | 492.6 MB |
| **A sol** | 17 | 528.1 MB |

Two hours is the first option in all but name, so a sol was chosen. Its saving was a surprise, and was not traced. A likely cause is that a rover is listed its panels' terms and answers
afresh in every contact, since its scope covers them without naming them.

**Cost.** In such a fleet the flag comes one to two sols after the carriers' link has gone, where a small fleet takes four hours.

**Tests.** `a_clash_is_flagged_where_only_rovers_link_the_landers` fails without ferrying. `a_rover_takes_no_stems_while_its_landers_meet_twice_a_sol` guards the cost.

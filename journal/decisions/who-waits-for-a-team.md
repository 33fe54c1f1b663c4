# Who waits when a team is cut off, and what a plan says once its witnesses are gone

## The choice

Since [escrow](escrow-of-acceptance.md), a lander's first plan near a team waits for that team, where 0.4.0 did not. I looked for a rule under which neither side waits, and there is none.
One file is one plan, and a lander sees the same whether a silent team has never seen the file or has accepted all of it. So the only choice is who holds the votes of a team that has had no plan yet.

| Tasks on time in the plans near teams, seeds 8401 to 8403 | The team holds them (kept) | A lander, until the team submits | No team panels, as in 0.4.0 |
| --- | --- | --- | --- |
| `cut-off-teams`, of 6,680 | 4,871, 3,687, 5,077 | 4,871, 3,687, 2,280 | 2,089, 1,747, 2,280 |
| `--team-plans`: each team submits during its cut, of 6,000 | 3,930, 4,512, 4,766 | 500, 1,000, 500 | 0, 0, 0 |
| The same files at the same times, at a lander | 0, 0, 0 | 4,422, 4,496, 4,469 | 4,820, 4,504, 4,669 |

These are simulated, with 63 nodes, one sol and `--groups 40`, on a4981d6. Every audit was clean. [The second column](who-waits-for-a-team.patch) is five lines.

The last two rows are mirror images, so the figures do not decide much. These do:

- A cut-off team that waits breaks the brief's promise where it matters most, and the first row is the only one that is not a tie.
- A lander's planner has a cure that is natural to write. A file that names `home = "lander-1"` gets the basin's witnesses, and waits for no team.
- If a team never submits, the cost is paid once: its seats move with a lander's first plan, and stay.

| Other idea | Why not |
| --- | --- |
| The team's right ends with a lease | It may have accepted the plan before the lease ended |
| Survivors open a term once all the others are retired as destroyed | A client of the team may have been told of a result. Promise 3 holds over all time |
| The submitting node chooses the panel | One file is then [two plans](../bugs/k10-one-file-two-plans.md) |

## Saying so

With too many witnesses retired, a broken task stayed `failing`, a sound one `saved`, and `wait` never ended. Neither can become `failed`, since the retired ones may have accepted a result.

A node now asks the rule that opens terms whether the nodes that are left could open one, counting a member that has restarted for less, as that rule does. If not, a failing task reads `disputed`,
and a saved result counts as stuck, with what other plans built on it. So `wait` exits 1 in every client that exists, `wait --until saved` still succeeds for sound tasks, and `why` says to redo it.
A test compares the answer with what then happens, for two to six nodes left, with and without restarts.

A new state or a field in the status lost, because each client would have had to learn it. The answer is not final: `retire --destroyed` can revive a term of three, and a node that hears of
several retirements before it hears of the terms in between gives it wrongly until it does. A plan whose witnesses are dead and not retired still waits.

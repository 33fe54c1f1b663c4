# Votes name runs, not hashes

[Acceptance by terms](acceptance-by-terms.md) has since replaced the stamps, the wariness and the fixed
panel that this entry describes. Votes still name runs. The files that it names are at 3942560.

A result is accepted when a majority of the plan's witnesses vote for it. This entry records what a
vote is, why that is safe, and where it stops. The rules are in `crates/ledger/src/ledger/voting.rs`
and `panel.rs`.

## The problem

The first design had each witness vote for an output hash, keyed by the task and the hashes of its
inputs. Hashes are random, so nothing compresses them: one is 32 bytes a task, and five million are
160 MB. Sixty seconds at 250 kbit/s carry 1.9 MB. Votes would have needed their own routing to the
witnesses, their own storage and their own catching up, beside the gossip that carries tokens.

| Option | Size (arithmetic) | Outcome |
| --- | --- | --- |
| A hash in each vote | 64 kB for each witness and batch of 2,048 tasks | Cannot be gossiped |
| One hash over a whole lot | 32 bytes a lot | Lots split and overlap differently on each node, so two votes rarely cover the same tasks |
| The run's id: start and attempt | About 17 bytes for each witness and stretch of tasks that one start ran | Chosen |

Neighbouring tasks are mostly run by one start, at the first attempt, so they share a run id and one
run-length cell holds all their votes. Votes are then ordinary token state, and any carrier brings
them.

## What replaces the hashes

| Needed | Fact | Who publishes it |
| --- | --- | --- |
| Equal results count together | A "same" pair of runs | Any node with both manifests. Inputs and output must match |
| Unequal results are flagged | A count of distinct outputs | The same |
| Nothing is accepted before its inputs | `GROUNDED` on a run | Any node with its manifest, once its inputs are accepted |
| Work built on a loser is voted on again | `REFUSED` on a run, which frees its votes | The same, once an input has lost |

Every result travels to the node that took the plan, so at least that node makes each comparison.

A `verify` task uses one token twice instead of having two. The holder must pass it to a node that
has not run it, and witnesses vote only for a run with a "same" twin from another node. A flagged
task is treated the same way from then on.

## Why it is safe

1. A run id stands for one output, because start ids are random and a start numbers its attempts.
2. Within a start, a witness backs one run until that run is refused. A refused run was either built
   on a loser, and so is never grounded, or has already lost to an accepted result.
3. Two majorities share a witness, so two accepted results need a witness that forgot.
4. A started witness votes only after enough others have answered to meet every majority that it
   was in. If such a witness voted before it answered, the answer holds the vote. If it voted after,
   its stamp includes the new start, and cannot match the stamp on the forgotten vote.
5. The witness is *wary* of every task that had votes when it caught up. There it votes only if all
   standing votes that it knows of agree.

An answer contains the votes themselves, so it cannot arrive ahead of them.

## The model check

`crates/core/tests/models/votes.rs` calls the real rules. It has no network: whenever a witness
votes, it may see any group of the votes ever cast. Counts are from
`CORVID_DEEP=1 cargo test --release -p corvid-core --test models -- --nocapture`.

| Witnesses | Runs | Restarts (intact, old or empty disk) | States, all visited |
| --- | --- | --- | --- |
| 4 | two rivals | 1 | 218,115 |
| 3 | two rivals | 2 | 1,347,940 |
| 4 | two rivals | 2, both on empty disks, and no witness hears of an acceptance | 5,262,096 |
| 4 | twins and a rival | 1 | 1,271,120 |
| 4 | twins and a rival, `verify` | 1 | 645,913 |
| 3 | one built on a loser, and two rivals | 1 | 234,100 |
| 3 | one built on a loser, its sound twin, and a rival | 1 | 234,100 |

Three to five witnesses with four restarts were sampled, not exhausted: 20,000 random walks for each
of 12 settings. Nine weakened rules each fail in a named test.

One wrong guess: the test for votes without stamps was first written with four witnesses and one
restart, and passed in all 326,871 states. Two majorities of four share two witnesses, so one
forgetful witness can do no harm. The weakened rules are therefore tested with three.

`crates/core/tests/nodes` runs six whole nodes under random schedules, with restarts, one lost disk
and up to 30% wrong results. In 10,000 seeds (110,000 tasks, 288,795 runs, all simulated) no task had
two accepted results. Runs differed for 18,733 tasks. That left 4,721 unaccepted, counting those built
on a disputed one, and the test requires one of the reasons under Limits for each.

## What was broken

| Fault | Found by | Fix |
| --- | --- | --- |
| Results were judged by name. With two plans naming one output, the second plan's run was refused and rerun for ever, or called final without a vote. The first also freed votes that should have stood | Reading; two tests on whole nodes reproduce it | A result is judged only against its own task's |
| A corrected plan with the same names would build on the old plan's intermediate results | Reading | A plan is refused if a known plan makes one of its outputs |
| Only the greatest stamp is kept for each witness and run. A forgotten vote could have the greater stamp and hide the witness's own, which freed it to back a second run | Reading; the models missed it at their default bounds | Such a vote makes the witness wary |
| A run built on a loser was accepted because its twin was grounded | Reading; the model shows it in 2 steps | Each counted vote's own run must be grounded |
| Votes cast before a dispute could accept a wrong result on a node that knew of the dispute | Reading the audit, which excused it | Once a task is flagged, only a run with a twin from another node is accepted |
| A plan's header reached a peer, and its definition was lost with the submitter's disk. Submitting it again changed nothing, so it never ran | Whole nodes, seed 1047 | Submitting writes whatever is missing |
| A wiped node took another's result on its shelf for its own lost one, so a `verify` task waited for ever | Whole nodes, seed 2737 | It looks for its own run |

## Limits

- **Two witnesses' disks lost together can undo an acceptance.** A witness answers while it is still
  catching up, or a fleet that restarts all at once could never vote. The model shows this in ten
  steps with three witnesses. Losses are safe when each witness has caught up before the next.
- **A disputed task can stay unaccepted for good.** Votes are never reopened. It happens when votes
  split two and two; when one witness voted for the loser and another has restarted since; and when
  no two nodes agree in five. The task is flagged and its results stay readable, but neither it nor
  what is built on it becomes final. It needs a wrong result or a program that is not deterministic.
- **Acceptance is not correctness.** A wrong result with no known rival is accepted unless the task
  says `verify`.
- **Comparisons lean on the submitting node.** If it is destroyed, twins count together only once
  some other node holds both.
- **Two plans submitted apart can still share a name.** Each accepts its own result, and a task that
  reads the name may get either plan's.

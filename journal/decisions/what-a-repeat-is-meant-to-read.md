# What a repeat is meant to read

## The problem

A revision spells out its inputs, so its copy of a repeat's task [cannot follow a redo](../bugs/revised-repeat-misses-redo.md), and is marked as outdated instead.
That needs to know which redos came before the repeat ran. Twice it was inferred from the rounds that had been made, and testers that are models broke both.

| Inference | Faults |
| --- | --- |
| Compare the revised round with the last | [A withdrawn redo](../bugs/withdrawn-redo-outdates-correction.md), [a copy of the correction](../bugs/upstream-revision-clears-outdated-mark.md), [a repeat that has begun](../bugs/begun-correction-misses-redo.md), [a named redo](../bugs/upgraded-named-redo-stays-outdated.md) |
| Choose among the redos that some round has read, and make rounds just to record them | [A redo that had lost its place](../bugs/revised-repeat-skips-earlier-redo.md), [a filed repeat](../bugs/long-waiting-correction-misses-redo.md), [a correction's own input](../bugs/corrections-own-input-misses-redo.md), [a cancelled repeat](../bugs/revision-of-cancelled-repeat-misses-redo.md), and a redo on the far side of a cut |

The wrong guess was that nothing new had to be stored. Token state holds no times, so no node could tell when a repeat had run.

## The rule

A witness that casts the first vote for a result of a repeat, or of a copy of its task, records the time (`Act::Ran`). A redo is *in time* if it is dated before
that, or if there is none yet. The repeat is *meant* to read [the usual choice](which-input-is-the-latest.md) among those redos and the input as it is written.
That is `in_time` and `meant_inputs` in crates/core/src/node/directory/rounds.rs.

- A revision of the repeat reads that, for every input of its file, and lists what it was given (`PlanKey::Substituted`).
- Any copy of its task is outdated while it reads something else.

Clocks differ, so the record is dated after every redo that its witness knows. A redo that the repeat or a correction was given is in time too, and so are all before it.
A repeat that ran under 0.7.0 has no record, and has only those.

## Options

Only the last was built. The others were argued.

| Option | Why not, or why |
| --- | --- |
| Undo the mark | A result on the old input would pass for the latest again |
| Make rounds for ever | A repeat with a vote cannot be made again, and an old one is filed |
| Choose among all redos | Each new redo would outdate old corrections, though not the repeats beside them. A small correction of an old repeat would run all of it again |
| Take all redos up to the last that a round has read | It mends one of the five. It is kept for old data |
| The home records each redo that comes in time | It must be up, hear of the redo before the vote, and visit filed repeats |
| Go by the time on the result | Only its holders have that, so nodes would differ |
| **The witnesses record when it ran** | It is written with the vote, so it cannot be missed |

## Checked

The model planners had missed all this, since a simulated redo gave the same bytes as its original. In crates/wishes/src/redos.rs each gives other bytes.
31 of its 48 stories failed before this rule and [what a round keeps](rounds-are-one-class.md#what-a-round-keeps), and none does now.

## What it costs

Each repeat has one more shard, with a record of some 20 bytes from each witness that had not heard of another's.

The trace keeps, for each revised repeat, its date and what it knew of the redos. It looks at a repeat again only if a redo from before that date has come or changed.
A revision that takes many repeats along makes the choice for each that has a redo in time, on the node's thread. This was not measured.

A correction that rightly ran on a redo now reads as outdated if that redo later loses its place, as when the original is corrected.

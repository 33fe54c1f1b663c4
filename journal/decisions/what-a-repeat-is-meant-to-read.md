# What a repeat is meant to read

## The problem

A revision spells out its inputs, so its copy of a repeat's task [cannot follow a redo](../bugs/revised-repeat-misses-redo.md), and is marked as outdated instead.
The first mark compared the revised round with the last one. A tester that is a model showed four faults in that:
[a withdrawn redo](../bugs/withdrawn-redo-outdates-correction.md), [a copy of the correction](../bugs/upstream-revision-clears-outdated-mark.md),
[a repeat that has begun](../bugs/begun-correction-misses-redo.md) and [a named redo](../bugs/upgraded-named-redo-stays-outdated.md).
The last round was a second definition of [the latest input](which-input-is-the-latest.md), and stood still once the repeat had run.

## The rule

Rounds only record which redos came in time for a repeat, which is before it or a copy of its tasks had a vote. The repeat is *meant* to read what the usual
choice gives now, among those redos and the input as it is written. That is `meant_inputs` in crates/core/src/node/directory/rounds.rs.

- A revision of the repeat reads that.
- Any copy of its task is outdated if a later round gave its input up, and it is not meant to read that after all.

## Options

Only the last was built. The others were argued.

| Option | Why not, or why |
| --- | --- |
| Undo the mark | A result on the old input would pass for the latest again |
| Make rounds for ever | A repeat with a vote cannot be made again, and an old one is filed |
| Skip a round whose redo is withdrawn | It is a third definition. It misses a redo that is built on a withdrawn one, or beaten by a correction |
| Choose among all redos | Each new redo would outdate old corrections, though not the repeats beside them. A small correction of an old repeat would run all of it again |
| **Choose among the redos that came in time** | One function chooses for rounds, revisions and the mark. Nothing new is stored |

## What it costs

The mark now depends on the redos' tokens. The trace keeps what it knew of them for each revised repeat that has given an input up, and is made again when that differs.
With no such repeat, a question costs what it did. This was not measured.

If a redo is withdrawn and given again after a repeat has run, revising that repeat reads the input as it is written. To read the new redo, its file must name it.

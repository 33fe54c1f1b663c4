# Which names a node asks for

**Problem.** A node publishes 512 names, and cannot tell who has any. They took turns by hash, for 30 minutes each, so [absent inputs](../bugs/absent-inputs-crowd-out-present-ones.md) and [fetches](../bugs/absent-fetches-block-get.md) held up data that a neighbour had.

**Choice.** One `Window` serves inputs, fetches and inputs ahead. Names come in groups: one plan's tasks of one urgency, or one call.

- Groups share the places evenly, and each resumes from its own cursor. So a small group is asked for whole and all the time, which also suits a holder that is hours away.
- Up to half of the places give each new name a trial of 12 beats. That finds the few present names in a large absent group.
- With more groups than places, a quarter goes by rank, and the others take turns.

| Option that lost | Why (argued, and not built) |
| --- | --- |
| Urgent names first | The absent ones may be the urgent ones. |
| New names first, alone | A name gets one short chance, which a distant holder misses. |
| Move on whenever a turn is fruitless | The list is gossiped for as long as any name is absent. Trials end once each name has had one. |
| Peers say what they have | It would end the guessing, but changes the wire and grows with the stores. |

**What stays slow.** Trials go through 256 names in 12 beats, which is four minutes at the slowest. A name that comes to exist after its trial [is sent unasked](../bugs/late-input-waits-behind-absent-ones.md) if a task reads it.

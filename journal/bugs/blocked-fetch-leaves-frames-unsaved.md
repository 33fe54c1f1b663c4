# A blocked fetch left new frames unsaved

**Found by** a tester that is a model. It was caused by [the passage](../decisions/the-passage.md), and was in no release.

**How it showed.** A lander had 38 MB free, and turned away a map of 40 MB that an absent rover had pinned. Each frame of 100 kB on a rover in contact then stayed unsaved for two hours.
With a map of 70 MB, the lander also passed 45 MB of tokens back to a rover, though the map could never fit.

**Cause.** The lander [keeps room for what it turned away](input-does-not-cross-full-lander.md), and kept it from all guests, as it does the room for results. A first second copy may take that only after a 24th of the `silence`.

**Fix.** Room for another node's fetch is kept only from data that has two copies. The lander tells how much is open to the rest, in the figure `RoomToSave`, and a sender uses that at once.
It keeps no room for a pack that is larger than the most that it would clear.

| Option, each only argued | Why not |
| --- | --- |
| Keep no room, and only pass tokens on | They would drain straight back |
| Let every second copy into all the room for repairs at once | It would take the room for results though another peer could keep it |
| Undo the passage | Inputs would again never cross a full lander |

**Tests.** The two in crates/sim/tests/sim/blockage.rs, and [the script](../../tests/bugs/blocked-fetch-leaves-frames-unsaved/README). All failed before.

**Cost.** New data can use up the room that was cleared, so the fetch can take longer. Raw data comes first.

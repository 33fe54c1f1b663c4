# Raw data stayed unsaved behind a full rover

Swarm seeds 1000750102 and 3002740249 showed it. A rover's only neighbour had no room beyond its reserve, and a node behind that had plenty.

**Cause.** A node that gets unsaved data takes a token, and keeps it until two others outrank it. The maker's token is the lowest, so the middle rover
would stay a keeper after the pack had gone on. Its reserve would fill with second copies, and so it took none.

**Fix.** It takes the pack *without* a token. Once the next node has taken one, the maker and that node are the two acknowledgments of promise 2, and the copy may go.
The rule needs no record: a rover with no room for guests takes no token for raw data that was never saved, unless it asked for that data. So a restart changes nothing.

**Cost.** If there is no way onward, the copy cannot be deleted. So a rover lends only if a neighbour has told of room within half the `silence`. There is one such pack at a time, of at most a twentieth of the disk, and half the reserve stays free.
A sender uses that room as it does any that is kept for repairs, which between rovers is after the fleet's `silence`.

| Option | Why not |
| --- | --- |
| Lend the reserve, with a token | The room never comes back |
| Lend it only while the onward link is up | Two contacts seldom overlap |
| Remember in memory which pack is passing | A rover that is off each night would take a token each morning, and lose a pack of its reserve a sol |

The first form still lost a pack at some starts, since a start that had loaded only that pack seemed to have room.
`a_rover_whose_way_onward_ends_has_lent_its_reserve_to_one_pack_however_often_it_restarts` showed it.

**A tester that is a model found two more faults.**

- What had crossed stayed as cache, and cache takes a token whatever the room once a keeper is overdue. So a cut of two hours turned the whole reserve into second copies,
  and the rover took none of ten frames. It now deletes a pack as soon as that has crossed. [Other cache did the same](../decisions/results-make-way-for-frames.md).
- A rover that was wiped holds room for the copies that it lost. That closed the passage while one of those did not fit, though no repair can use the reserve.

**What is left.** An item of over a twentieth of the middle rover's disk does not cross, and each further full rover in a row adds a `silence` for each pack.

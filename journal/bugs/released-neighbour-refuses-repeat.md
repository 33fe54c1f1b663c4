# A full rover refuses a repeat whose pack has a released item

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/released-neighbour-refuses-repeat/README). **It is open.** The put exits 1 with "no room", though the rover has the file and serves it. Nothing is lost.

**Cause.** A renewal covers its whole pack, and would undo the release of the other item. So the put is stored anew, which takes room.

**Weighed, and not built.**

- Renewing after all when the copy does not fit would silently undo a confirmed release. That is worse than a refusal.
- Giving the pack a new id in place, with a new birth for the repeated item, takes no room. But each item of each pass would do it again, and each new pack would travel.
- A renewal of single items is exact, and needs another change of format.

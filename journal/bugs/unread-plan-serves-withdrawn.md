# A node served a result that was built on a withdrawn one, while it lacked the plan

**Found by** a tester that is a model, on real nodes. A rover had the withdrawal and the result after one short contact, but only a part of the plan's file. [Its report](../../tests/bugs/unread-plan-serves-withdrawn/README) has the details.

**Cause.** No cause found was taken for sound, though only the definition tells what a result was built on, and whether it needs a second run.

**Fix.** A read of a result whose plan is not here answers `catching_up`, unless it is `stale`.

**Test.** The script, which showed it before.

**Cost.** A node that gets a result before its plan's file serves it later, or with `--stale`. Refusing only while some withdrawal is known would spare little, since a long mission always has one.

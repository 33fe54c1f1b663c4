# Third copies waited for Earth

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/third-copy-waits-for-earth/README). They came after 24 hours, or never if the landers restarted every 8.

**Cause.** An archive was always chosen, though it had only letters. And the time for which a pack had been bare began again at each start.

**Fix.** A station that has only letters is no taker. `Record::Bare` keeps the ages over restarts.

**Test.** The two tests of [the basin's rule](basin-rule-blocks-third-copy.md) have both causes, and failed before.

**Cost.** A pack that later drains to Earth has a fourth copy, which goes first when room is needed.

# A put after a restore was deleted with an old standby

**How it showed.** A tester that is a model tried to break [the rules for standbys](../decisions/one-ladder.md). A rover was restored from a backup that had a standby, and the file was put again after its release. It read `saved`, and every node then deleted it. 0.7.0 did not do that.

**Cause.** The put renewed the first pack. When the standby closed, it did not get that renewal, so the old release covered it through its birth.

**Fix.** A standby that closes carries the first pack's renewals, as a salvage and a rescue do. Those are all the ways in which items move.

**Test.** [The script](../../tests/bugs/restored-standby-loses-new-put/README), which CI runs. It failed before.

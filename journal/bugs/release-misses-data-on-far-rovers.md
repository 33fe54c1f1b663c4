# A release missed distant data that was saved only on rovers

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/release-misses-data-on-far-rovers/README) shows it.

**Cause.** A lander of a large fleet told only of the starts of which it kept a pack.

**Fix.** It also tells of those that it knows to have a pack saved on rovers alone.

**Test.** The script.

**Cost.** More landers write the same small shard. `why` still goes by name, so it can call a copy released that no release covers.

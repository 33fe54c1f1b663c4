# A lone home waits for holders that cannot know of its plan (open)

**How it shows.** A tester that is a model submitted an hour of work on a rover that had been cut off for 15 minutes. Some tokens went to nodes out of reach, and 6 of 60 tasks ran only after 16 hours, beside idle slots.

**Cause** (read). In `abandoned`, in crates/policy/src/prices/heirs.rs, the rule for a holder that is unaware of the plan needs the claimer to be connected. A home that has been alone for an eighth of a span is not.

**A likely fix,** which was not tried: let that rule hold for a lone home too.

**Test.** [The script](../../tests/bugs/cut-off-home-waits-for-absent-holders/README) is expected to fail.

# short-gather-released-never-flagged

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A gather was accepted, built on and released. A frame that its seal had left out then turned up, and only the list was flagged.

**Cause.** Only a result's manifest said which inputs it did without.

**Fix.** Its [print](late-mismatch-never-flagged.md) keeps those positions, and the run is then [marked short](built-on-short-gather-served.md) as any other.

**Test.** `work_on_a_short_gather_is_refused_where_its_bytes_are_not` in crates/core/tests/nodes/names/verdicts.rs, in its second round.

**Cost.** That of the prints, and their limit of 30 sols.

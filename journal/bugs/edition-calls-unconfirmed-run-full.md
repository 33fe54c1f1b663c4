# `edition` said that a gather had its full result, which no plain read gave

A tester that is a model saw it on a lone rover. A `verify` gather had one run. `edition` said that it had its full result, and `get --best` that it was not there.

**Cause.** The refusal did not ask whether the result was confirmed, and the read did.

**Fix.** It now says that no second run has confirmed the result, and that `get --provisional` reads it. No edition is made, as before.

**Test.** `a_gather_with_one_unconfirmed_run_is_not_said_to_have_its_full_result` in crates/corvid/tests/planner/reacting/editions.rs.

**Cost.** None.

# A wiped rover's names held up tokens on other links

**How it showed.** A tester that is a model wiped a rover that had put 200,000 frames. A cancel then took 197 s to cross another rover's thin link. Pins and seals did the same.

**Cause.** The keepers publish the names that a maker has forgotten, and a session handed all of them to the link at once. Only parts of plans were held back.

**Fix.** [All but tokens is paced.](../decisions/bulk-is-paced.md)

**Test.** `a_token_waits_behind_one_window_of_any_backlog_and_what_comes_last_waits_for_all` in crates/protocol/src/sync/tests/bulk.rs, at two sizes, in a first exchange and in a push. It fails on 0.7.0.

# A repeated put stayed unsaved for long after a stall

**Found by** a model, by reading [the fix for a loop of puts](repeated-put-wait-loops-again.md). It was shown on the bench, and not on real nodes.

**How it showed.** A put was repeated just after the peer had stored the first copy, and the peer's answer took ten minutes. The new copy then stayed on one node for minutes more, on an idle link.

**Cause.** The copy leaves after up to two round trips, and the stall was taken for one.

**Fix.** It leaves within a minute.

**Test.** `a_repeated_put_leaves_within_a_minute_of_an_answer_that_took_long` in crates/core/tests/nodes/puts.rs failed before.

**Cost.** None on links with a round trip of up to 30 seconds. On slower ones a loop of puts may take more rounds to end.

# Two plans of one file wait for an absent witness

**Open.**

**Found by** a tester that is a model, on real nodes. Each of two [rivals](repeat-made-twice.md) got two of five votes.
The four voters met, and accepted nothing. Before the fix for rivals, they accepted both at once.

**Cause.** The absent witness may have carried either plan, so no voter may change sides. A new term used to end the wait after two hours,
which [could accept both](both-rivals-accepted.md). It now lasts until that witness is heard.

**Why it stays.** [No rule can end it](../decisions/rivals-wait-for-witnesses.md) while one round of votes accepts a result, not even in the script's case, where the fifth witness was never sent a vote.

**Test.** `four_of_five_witnesses_accept_one_of_two_rivals_with_equal_bytes`, in crates/core/tests/nodes/standing/rivals.rs, is expected to fail.

# A token that had made 16 hops did not leave for a second run

**Found by** swarm seed 2301730057 at d41eeb1d, which a model traced. Only rover-4 and rover-5 had slots, and two rovers lay between them.
Rover-4 ran a `verify` task, and its token then rested there for four days, at hop 19.

**Cause.** `next_host` handed on no token after 16 hops, so that hosts which lack a program do not pass it round for ever.

**Fix.** The limit does not bind a holder that has given its result. No host sends the token back to such a node, so that hop is in no circle.

**Test.** `a_token_that_has_made_many_hops_still_leaves_for_a_second_run` in crates/sim/tests/sim/needs.rs. Without the fix, its task misses the deadline.
The first test only ran the seed. That had shifted, and passed without the fix.

**Cost.** One more hop for each result. The limit still binds a holder that has failed or lacks the program, so another host must claim from it.

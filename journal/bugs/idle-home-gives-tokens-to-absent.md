# A home without slots gives its tokens to a node that is cut off

A tester, a model, found it. [The script](../../tests/bugs/idle-home-gives-tokens-to-absent/README) shows it.

An archive without slots is linked to three idle rovers, and the lander has been cut off for ten minutes. The archive takes a plan, and then its input.
The token goes to the lander, and the task waits for at least its lease, here 2.5 hours. Before, a rover ran it at once. In the control a rover is cut off instead.

**Cause.** `stand_in` in crates/core/src/node/plans/minting.rs takes the first witness with slots, whether or not it is in reach, and even if the home has linked peers that would take the work.

**Fix.** A home without slots keeps the tokens while it is linked to a node that has slots.

**Cost.** None seen.

**Tests.** [The script](../../tests/bugs/idle-home-gives-tokens-to-absent/README), and `a_home_without_slots_gives_its_work_to_a_peer_and_not_to_an_absent_lander` in crates/core/tests/nodes/absences.rs. Both fail without the fix.

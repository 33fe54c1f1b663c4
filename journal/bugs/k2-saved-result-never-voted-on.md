# K2: a saved result never gets a vote

**Found by** the swarm, seeds 61031587 and 62004319 at a728b13. They had been listed as a limit, untraced.

**How it showed.** A result was saved and grounded, with no vote at all, 96 hours after the last storm.

**Causes.** The two seeds have nothing in common but the symptom, and the wipes and destroyed rovers that the list blamed are incidental to the first.
Printing each node's term and findings at the failure told them apart.

- **61031587.** The term was open and sound. The task has `verify`, so it rightly gets no vote before a second run. Its token lay on the
  archive, which has no slots, and whose only neighbour was the rover that made the first run. A plain task that its holder cannot run
  was only ever offered to linked peers. No other node had the input, so none could claim it.
- **62004319.** No term existed. The submitting rover had picked four first witnesses of which two were destroyed. That is a case of K10.

**Fix,** of the first. A holder that still cannot run a task when its lease ends marks it [stranded](inputs-only-on-slotless-nodes.md), and a stranded token
goes straight to a host by any carrier, as a choosy one does. The host fetches the input.

**A wrong guess.** I took it for a fault of the terms, after the wipe of a home, and read all of those before I looked at the plan.

**Test.** `a_token_leaves_a_holder_that_cannot_run_it_and_meets_no_node_that_can` in crates/sim/tests/sim/claims.rs. It needs no fault: `verify`
never finished in a fleet whose rovers meet only landers without slots.

**Cost.** A rover that is cut off alone hands such a token to the host that it heard of last, where it used to keep it for the first that it met.

# A simulated home announced a result whose bytes it lacked

A model saw it in swarm seed 3002740208, at 368c2808. The fault was the simulator's.

**Seen.** Letters tell rover-6 of a pack at 51,637 s. Another node entrusts it with that pack at 51,855 s, and it fetches and stores it.
The stored manifest gives `first/2/2/2/2` the hash `8d6b0000…`, which is a brief's stub for `8d6b2ba4…`. At 57,729 s it announces the stub, and the audit finds no such bytes.

**Cause.** A real store completes a manifest from the bytes that arrive, or fails the fetch (read, in `store/src/incoming.rs`). The simulator looked the whole manifest up
in a table that the sender of a brief fills, and kept the stubs if it was not there. Why these letters had left no entry was not traced.

**Fix.** A simulated fetch also completes the manifest from the hashes on its sender's disk. The node and the audit are unchanged.

**Test.** `stalls::a_home_announces_only_results_that_it_has` runs the seed, and failed before. No scripted test stages the case, so a shift of the seed would leave it uncovered.

**Wrong guess.** That the manifest had come in pieces over a session. Those fill the table.

**Cost.** One more hash and copy of the manifest for each simulated fetch.

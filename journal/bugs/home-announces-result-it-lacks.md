# A home announces a result whose bytes it lacks

**Open.** A model saw it in swarm seed 3002740208, at 368c2808. No fix has been tried. The seed passes at d41eeb1d and 204cf3b9, which may be only a shift.

**Seen.** Rover-6 stores another node's run of `first/2/2/2/2` at 51,877 s. Its own run had other bytes. At 57,729 s a letter comes, and it announces the other node's bytes three times in one step.
The audit finds them on no pack of that disk. The trace shows no deletion of that pack, so it is not settled whether the node or the audit is wrong.

`stalls::known_issue_a_home_announces_only_results_that_it_has` runs the seed.

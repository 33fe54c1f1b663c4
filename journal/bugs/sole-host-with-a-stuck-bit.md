# A sole host with a stuck bit settles its own mismatch

**Found by** the swarm, in a case with a stuck bit on the only node that a plan allows, whose runs were also unsure.

**What happens.** The first run is cut, and the next two give the same wrong bytes. A sole host may outvote an unsure run of its own, so
those are accepted. The task stays flagged, but the audit excuses no node that accepts a wrong result of a task that it has flagged.

**Why it is open.** No other node may run the task, so nothing can tell those bytes from right ones. Refusing them would fail every task of a sole host after one
disturbed run. The audit's rule was left as it is, so such a seed fails.

**No test.** Seed 2040001026 showed it before the swarm also drew operators' rulings. Two scripted attempts with three rovers did not, probably since another node flagged the task than accepted it.

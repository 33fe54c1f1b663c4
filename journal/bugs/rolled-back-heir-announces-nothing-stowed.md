# A home that forgot its takeover never announced its stowed results

**How it showed.** In seed 2001200463 a lander took a plan over, and was then given a disk from before that. It heard from its peers that it was a home, and announced the results that came later.
It never announced those that it had stowed, so a client that follows its feed would wait for them for good. No data was lost.

**Cause.** A new home wakes and announces its stowed results, but did so only where it made itself a home. The first guess was that the audit counted a takeover of which no node knew any longer.

**Fix.** It now does so whenever it finds itself added to a plan's homes, whoever says so.

**Test.** `a_home_whose_old_disk_lacks_its_takeover_still_announces_what_it_had_stowed`.

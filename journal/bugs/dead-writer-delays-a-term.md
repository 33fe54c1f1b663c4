# A destroyed witness that wrote letters delays the next term by a sol

**Open.** No fix was tried. Nothing is lost, but saved results wait to be accepted.

**Found by** swarm seed 3000740039, which a model traced. Seven nodes are all linked for 21 hours, and no term opens.
Rover-4 has made the sixteenth proposal in a row. All living members have answered it, but it asked three starts that have ended. Its turn is over, and nobody proposes again.

**Cause**, read in `weigh_proposal`. The pause after another node's proposal doubles with each attempt. It stops at 68 minutes, or at four times the age of the freshest news by letter of any party, up to a sol.
Rover-2 was last heard by letter, and then destroyed. Once all others are linked it is the only such party, and its news only grows older.

**Test.** `linked_witnesses_accept_soon_though_one_that_wrote_letters_is_destroyed` is expected to fail. Its five survivors accept 17 hours after they meet, which is a day after their last letters.
With the sixth alive, they accept within the test's six hours.

**Likely fix.** Leave letters out of the pause if the linked nodes are enough to open a term. [Rival terms by letter](rival-terms-by-letter.md) must still settle.

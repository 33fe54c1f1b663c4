# A destroyed witness that wrote letters delays the next term by a sol

Nothing was lost, but saved results waited to be accepted.

**Found by** swarm seed 3000740039, which a model traced. Seven nodes are all linked for 21 hours, and no term opens.
Rover-4 has made the sixteenth proposal in a row. All living members have answered it, but it asked three starts that have ended. Its turn is over, and nobody proposes again.

**Cause**, read in `weigh_proposal`. The pause after another node's proposal doubles with each attempt. It stops at 68 minutes, or at four times the age of the freshest news by letter of any party, up to a sol.
Rover-2 was last heard by letter, and then destroyed. Once all others are linked it is the only such party, and its news only grows older.

**Fix.** Only the letters of parties that are present count.

**Test.** `linked_witnesses_accept_soon_though_one_that_wrote_letters_is_destroyed`. Its five survivors used to accept 17 hours after they met, and now do within its six.

**A failed attempt.** The pause was capped by the time within which a quorum had been heard. That test passed, but [the two sides of a letter link](rival-terms-by-letter.md) no longer settled.

## A wrong clock had the same effect

In seed 3002751057, the node whose turn it was had a wall clock that was a day ahead. Every letter looked a day old, so it left a proposal alone for a sol, and all others waited for it.

`witnesses_accept_soon_after_their_restarts_end_though_one_has_a_wrong_clock` was an expected failure. It took 27 hours with one of its six clocks wrong, against 3 to 6 with any other.

**A failed attempt.** The letters' age was left out if the proposer's start had ended, as it had in the seed. The test still failed, so that was not kept.

**Fix.** A bulletin already brings back the last reading of the reader's own clock that its writer had heard. The letter is no older than that, whatever either wall clock says, so the age of news is capped by it. That needs no new field.

That passed the test, and a wrong guess was that it settled the seed. There the witness gets no letter itself, and its one neighbour only ties with its clock. So the pause also goes by the slower side of a tie.
`so_they_do_if_a_neighbour_passes_the_letters_news_on_to_it` replays the seed, which failed with the first fix alone.

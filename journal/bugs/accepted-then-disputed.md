# One lost disk turned an accepted task into a disputed one

**Found by** a tester that is a model, on real nodes at d5aee4c0.

**How it showed.** The home cast the deciding vote as a contact ended, called the task accepted, and lost its disk. A differing run then turned up, and the task ended as `disputed`. No second result was accepted.

**Cause.** Only one disk had the acceptance. The new term must respect the run that had votes, and may not accept it: the task is flagged, and no second node made those bytes.

**Fix.** A node that counts a majority writes only a *decision*. Any other node that hears of it accepts the run, so two disks have every acceptance.
A decision is stored as a vote in a term that no panel reaches, so no layout changed. It bars rivals, and grounds the results that were built on it.

**Wrong guesses.** That the new term could accept its only suspect. Where the home never heard the votes, that accepts a result which is known to be contested.
And that every reader would need a new state. Until the second node answers, the task is just `saved`.

**Test.** `one_lost_disk_takes_no_acceptance_back_though_a_differing_run_turns_up`, in crates/core/tests/nodes/mismatches.rs, ends the contact after each message, and wipes either side.

**Cost.** A result is final up to one round trip later. If the contact ends in between, it is final at the next.

**What the delay brought out.** A full home counted results that it had yet to announce as room for loans, and then announced them. Fetches by name then waited for their turn.
`make_room_to_announce` now frees that room at once. `a_request_that_crosses_with_its_result_does_not_have_it_lent_twice` failed without that.

# A delivered result on a flagged input is never announced

**Found by** swarm seeds 2300460017 and 3001100542.

**How it showed.** A flaky `verify` task had one result, and three failures on provisional inputs. The result lay on rover-2, where it was to go, and was never announced there.

**Cause.** Its inputs were flagged, as their runs differed, and the task waits for their verdict before it runs again. Since 0c72bb6f a result is not
announced until its second run agrees, so no event comes. 0.5.0 announced it.

**Wrong guess.** That the swarm's check was at fault. It was given an excuse for such results. A second model rejected that, as the manual promises
an event for a flagged result, and the excuse was taken out.

**Fix.** `tell_of` announces an unconfirmed result that is built, at any depth, on an open task that is flagged. Held results are judged again when such a flag arrives.

**Cost.** Once a node knows of such a task, it searches the open ancestors of each unconfirmed delivery.

**Tests.** `a_lone_result_on_a_disputed_input_is_announced`, in crates/sim/tests/sim/stalls.rs, failed before. Seed 3001100542 has since shifted, and no longer meets the bug.

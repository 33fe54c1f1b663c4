# A delivered result could not be read once a duplicate was accepted

What was open here is closed by [a rule for announced results](../decisions/announced-results-stay-readable.md).

**Found by** a tester that is a model, on real nodes. The swarm's seed 880526 shows the part that is open.

**How it showed.** A cut-off rover made a map for itself, and served it. The others had accepted their own run, with the same bytes. In a short contact the rover heard of that,
and the accepted bytes did not cross. For the whole next cut, a read by name gave `not_here`.

**Cause.** Token state names runs and holds no hashes. A node that knows of an acceptance serves no other run by name, and could compare the two only once it had both.

**Fix.** A node that has such a run of a task that is delivered to it asks for the accepted result's fingerprint, as nodes do for released results. Question and answer are pushed at once.
The run is then accepted too, or refused and flagged.

**The option that lost.** Serving the run as provisional meanwhile. A script that waits for the task and then gets it would read bytes that may differ from the accepted ones.

**Test.** `a_delivered_duplicate_is_judged_in_a_contact_that_is_too_short_for_the_accepted_bytes` in crates/core/tests/nodes/dead_ends.rs failed before.
The tester's script cuts the link in the instant that the rover hears, and still fails. With two more seconds of contact it passes, and did not before.

**Cost.** Two posts that stay in the ledger, for each delivered task whose node has a duplicate before it has the accepted bytes.

**Still open.** The run is read only by its hash until the answer comes, and no answer can come from a group that lacks the accepted result. Such a group has had the same events whether the two runs
are equal or not, so only a hash in every acceptance would help. Lots could then no longer share a cell, which is what lets a rejoin fit a contact. Nodes do not ask for tasks that are not delivered to them,
since every duplicate run would leave its posts. Nor do they post the fingerprint of every claimed delivery unasked: a batch's posts travel whole at each change, which could fill a thin link. `a_team_reads_its_sound_duplicate_of_a_result_that_was_accepted_elsewhere` in the same file is expected to fail, and seed 880526 still fails.

# A half-heard plan blocks the acceptance of another of its name (partly fixed)

**Found by** a tester that is a model, on real nodes. Its rovers had voted for it and stayed away. [Its report](../../tests/bugs/unread-namesake-blocks-acceptance/README) has the details.

**Cause.** Only definitions tell whether two plans are rivals, so any unread plan of that name with votes in the base held all votes back.

**Fix.** Rivals have the same witnesses and number of tasks, which headers tell. `why` names the plan that is awaited, and a redo gets past it.

**Test.** The script, and `a_lost_plan_holds_up_no_namesake_of_another_size` in crates/core/tests/nodes/standing/rivals/unread.rs.

**Open.** A namesake of the same size still waits: `known_issue_nor_one_of_the_same_size` is expected to fail. The cure is a digest of the file, without versions, in the header, which changes the disk format and the wire.

**An option that is unsafe.** Ending the hold once the ended terms cannot have carried the unread plan. If it is a rival, the members that have its definition back it as the only contender. So does one that gets the definition after voting for the other, and both could be accepted.

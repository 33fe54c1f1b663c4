# A half-heard plan blocks the acceptance of another of its name (partly fixed)

**Found by** a tester that is a model, on real nodes. Its rovers had voted for it and stayed away. [Its report](../../tests/bugs/unread-namesake-blocks-acceptance/README) has the details.

**Cause.** Only definitions tell whether two plans are rivals, so any unread plan of that name with votes in the base held all votes back.

**Fix.** Rivals have the same witnesses and number of tasks, which headers tell. `why` names the plan that is awaited, and a redo gets past it.

**Test.** The script, and `a_lost_plan_holds_up_no_namesake_of_another_size` in crates/core/tests/nodes/standing/rivals/unread.rs.

**Namesakes of the same size.** A plan whose definition takes over 4 kB has a *gist*, a shard that travels with its header: a digest of the file without versions, and the outline of its outputs.
Plans whose digests differ are no rivals. The digest covers only what `is_same_file` compares, so it can fail to tell two files apart, but cannot part rivals. No rule of voting changes.
`nor_does_a_bulky_one_hold_up_one_of_the_same_size` tests it, and the test of an unread rival now also runs with gists.

**Cost.** A new kind of shard, and a pass over the rows of a CSV plan at its submission. A field in the header lost, since every stored header and filed note would have needed converting.

**Open.** A plan without a gist still holds up its namesake: `known_issue_one_without_a_gist_does` is expected to fail. Those are the plans of 0.7.0, and small ones, which mostly travel with their tokens.
A gist for each would add a shard to every plan and repeat on thin links. Nor are the digests of rows and of templates comparable.

**An option that is unsafe.** Ending the hold once the ended terms cannot have carried the unread plan. If it is a rival, the members that have its definition back it as the only contender. So does one that gets the definition after voting for the other, and both could be accepted.

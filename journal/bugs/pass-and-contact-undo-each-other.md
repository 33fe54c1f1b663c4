# A pass and a contact undid each other

A tester that is a model found it on real nodes, with [a script](../../tests/bugs/pass-and-contact-undo-each-other/README). [Booking a pack's two parts](pack-that-comes-both-ways-fills-disk.md) had caused it, and no release has it.

**How it showed.** A lander that was full of released data met one keeper of a pinned dataset in contacts, and got letters from the other. Each brought 28 of its 40 MB, and deleted what the other had brought.

**Causes.** Only idle cache made way for what the two parts take beyond the pack's size. And where that was not enough, the part went that was not growing, which is each in turn.

**Fix.** All makes way for it that does for the pack's own bytes, released data too. If there is still no room, the sessions' part is deleted only once. After that it stays for as long as it has grown within the `silence`, and letters are put off.

**A wrong turn.** At first that part always stayed. Then one contact kept letters waiting for two days, which `a_pack_that_comes_both_ways_leaves_the_disk_its_margin` showed.

**Weighed, and not built.** Keeping the larger part needs a fetch to be stopped and put off too, and a second rule for when the letters end.

**Test.** `a_contact_and_a_pass_do_not_undo_each_other`, which failed before, and the script for released data.

**Cost.** On a disk with no room for both, letters then wait for the `silence` and up to 12 hours more after the last contact, or for as long as slow contacts go on.
A restart forgets when the part last grew. So they can still undo each other there, if the node restarts or the `silence` passes between each contact and the next pass.
`known_issue_nor_do_they_if_the_node_restarts_between_them` is expected to fail.

# A cut copy of the fleet file stopped a node at its next start

**Found by.** A tester that is a model, on the real programs.

**How it showed.** A copy over a running node's `fleet.toml` was cut short. The node logged nothing, and exited 2 at
its next start, with the sound `fleet.toml.held` beside it.

**Cause.** `Setup::read` failed before it looked at the held file, and the running node ignored a file that it could
not parse.

**Fix.** A node that cannot read its fleet file starts on the held one, and logs a warning once for each new error. It
leaves the file alone, since the copy may be under way.

**A cut that still parses, and rot.** Both were taken for an unsigned file, so a node could run without some kinds, or
run a changed command under the signed version. A signed file now begins with a line that says so, and one that has this
line and no whole signature is cut. A node also notes the file's change time whenever it verifies, and one that no
longer verifies at that same time has rotted. Either counts as unreadable. The first line is a comment to 0.3.0.

**Options that lost.** Refusing every signed file that does not verify needs no note, but 0.3.0's manual lets an operator
copy any file to a node, and so an edited one. Taking a prefix of the held file for a cut would miss the cut of a newer file.

**Not caught.** A cut of a file that 0.3.0 signed, until `init` signs again. Bytes that are wrong when they are written,
or that rot in an unsigned file, since nothing tells those from an edit.

**Tests.** `a_node_whose_fleet_file_is_cut_short_starts_on_the_one_that_it_holds` and
`a_copy_that_is_cut_anywhere_is_not_taken_for_an_unsigned_file` in `deploy/tests/init.rs` failed before. The second replaces
an expected failure that cut the unsigned original at one place. `a_signed_file_that_has_rotted_is_not_taken_for_an_edit`
in `corvid/tests/planner/charters.rs` has to move the note. On real nodes, a second write through a mapping changed a
byte and no time: the earlier build started on the changed command, and this one on the held file.

**Cost.** A typing error in a fleet file that was edited on a node now gives a warning and the last good file, where
it gave exit 2. The first `init` of 0.4.0 signs anew, so each node starts again once.

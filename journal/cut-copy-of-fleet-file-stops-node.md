# A cut copy of the fleet file stopped a node at its next start

**Found by.** A tester that is a model (t2), on the real programs.

**How it showed.** A copy over a running node's `fleet.toml` was cut short. The node logged nothing, and exited 2 at
its next start, with the sound `fleet.toml.held` beside it.

**Cause.** `Setup::read` failed before it looked at the held file, and the running node ignored a file that it could
not parse.

**Fix.** A node that cannot read its fleet file starts on the held one, and logs a warning once for each new error. It
leaves the file alone, since the copy may be under way.

**Options that lost, and where else I looked.** **Still open:** a cut that leaves a valid fleet file counts as an
unsigned file at the next start. The signature is at the end, so those bytes are just what an operator might have
copied on purpose. Taking a prefix of the held file for a cut would refuse the operator's own unsigned original, and
miss the cut of a newer file. A mark at the top of signed files would tell them apart, but it changes what is signed,
and I did not try it.

**Test.** `a_node_whose_fleet_file_is_cut_short_starts_on_the_one_that_it_holds` in `deploy/tests/init.rs`.
`a_copy_that_is_cut_between_two_tables_is_not_taken_for_an_unsigned_file` is expected to fail.

**Cost.** A typing error in a fleet file that was edited on a node now gives a warning and the last good file, where
it gave exit 2.

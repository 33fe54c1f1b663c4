# local-bar-retires-everywhere

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** A name in one node's `revoked.txt` retired that node in the whole fleet, for good.

**Cause.** `retirement::declare` read the roster, which mixes the signed file's entries with the local ones. `init` also
hard-linked one `revoked.txt` into every folder.

**Fix.** Only the signed file's names are declared. `init` gives each node a file of its own, and only adds to it.

**Options that lost, and where else I looked.** A test asserted the old behaviour
(`a_name_in_one_file_of_revoked_keys_is_retired_on_every_node`), against the manual. It was replaced.

**Test.** `a_name_in_one_file_of_revoked_keys_is_barred_on_that_node_only` in
`crates/corvid/tests/planner/operating.rs`, and `a_bar_in_one_node_s_folder_stays_there` in
`crates/deploy/tests/init.rs`.

**Cost.** Folders that an earlier `init` made share the file until `init` runs again.

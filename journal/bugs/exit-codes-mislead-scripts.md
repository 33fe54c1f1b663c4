# Exit 2 after a change, and exit 1 for a node that died

**Found by.** A tester that is a model, on real nodes.

**How it showed.** `seal` exited 2 and yet sealed, since a copied `.sealed` had been put under the prefix. `get
--prefix` exited 1 when its node died.

**Cause.** Anyone could put the name of a seal's list. `get` counted a lost connection as one dataset's failure.

**Fix.** A put of a name that ends in `/.sealed` is refused. If an older store has one, the seal says that it
stands, and exits 1. `planner::is_outage` tells a lost node from one item's failure, for `get`, `put --each` and
`check`. `put --each` no longer exits 2 once it may have stored a file.

**Options that lost, and where else I looked.** Checking the list's name only in `seal` would leave a prefix
that can never be sealed.

**Test.** `scripts::only_a_seal_makes_its_list`, `a_node_that_dies_amid_a_listing_or_a_folder_gives_one_error`,
and the table `each_command_exits_4_when_its_node_dies_in_the_call`.

**Cost.** `put --each` of a folder that holds a `.sealed` stores the other files, and exits 1.

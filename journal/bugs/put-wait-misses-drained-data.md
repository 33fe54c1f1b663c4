# `put --wait` waited for ever for data that had drained

Found by a tester, a model that attacked the clients.

**How it showed.** 220 MB were put on a rover of 150 MB with `--each --wait`. All was saved within seconds, but the early frames had left the rover, and the command never returned.

**Cause.** The clients looked only at the copies on the node.

**Fix.** A node already remembers the names that it has put and deleted. Each entry now also has its pack, so `lookup` asks the ledger by the usual rule, and gives `elsewhere.saved`
with the start of the hash and the keepers. `put --wait`, `wait_saved` and `where` use it. A flag "left when saved" would have been smaller, but stays true after a loss or a release.

**Cost.** An entry has a third field. Older entries are read as before, and tell nothing. A node remembers 40,000 names, so one `put --each --wait` during which more than that leave the node still waits
until its timeout.

**Tests.** `keeping::data_that_has_drained_and_left_is_known_to_be_saved_until_a_keeper_is_lost`, `full::data_that_has_drained_and_left_the_rover_counts_as_saved` on real nodes, and one in `test_faults.py`.

# A fleet file that was copied by hand was never synced

A tester that is a model saw a power cut leave it unreadable.

**Cause.** The node synced only the files that it wrote itself.

**Fix.** It syncs the fleet file and its folder when it reads it, before it acts on it.

**Test.** `a_node_syncs_the_fleet_file_that_it_reads` in crates/corvid/tests/planner/charters.rs failed without the fix. It watches for the call, and cuts no power.

**Cost.** Two syncs for each read of the file.

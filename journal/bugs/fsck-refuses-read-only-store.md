# `fsck` refused a store on a read-only file system

**Found by.** A tester that is a model, on the real programs.

**How it showed.** It checked nothing, and exited 2 with "unable to open database file".

**Cause.** SQLite creates the log and its index even to read.

**Fix.** If the folder cannot be written and lacks either, no node is running there. The database is then opened as
immutable, or, if it has a log, without locks and with the index in memory.

**Options that lost, and where else I looked.** `immutable=1` alone ignores the log, and would call a killed node's
store damaged.

**Test.** `a_store_on_a_read_only_file_system_can_be_inspected` in `store/tests/store/lived.rs`: stopped, killed, and
killed with no index.

**Cost.** None.

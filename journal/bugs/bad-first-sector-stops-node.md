# A bad first sector of the database stopped every start

**How it showed.** A tester that is a model found it on real nodes, with [a script](../../tests/bugs/bad-first-sector-stops-node/README). The node logged an I/O error every 10 s, though its data was sound.

**Cause.** SQLite cannot open such a file, and its error is the same as for a disk that is away, so no repair began.

**Fix.** If the first page is still unreadable after 20 s and all other pages can be read, the start copies those behind the first page of a new database (`mend.rs`), and then repairs as usual. That page holds no row, so a passing error costs no record.

**Not chosen.** Counting the error as damage. A disk that was away for 20 s would have cost the whole database.

**Test.** `a_bad_first_sector_of_the_database_costs_no_record`.

**Cost.** One more copy of the database in that start.

**Open.** The node does not start while another page is bad too. `a_store_starts_though_the_first_sector_of_its_database_and_another_are_bad` is expected to fail.
A second fix copied such pages as zeros, and was undone. A tester read that a fault which passed after more than 20 seconds then cost their records for good, where the node used to wait.

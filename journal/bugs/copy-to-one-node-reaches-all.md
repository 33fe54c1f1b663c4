# A fleet file that was copied to one node reached all

**Found by.** A tester that is a model, on the real programs.

**How it showed.** With nodes running in the folders that `init` made, `cp` over one `fleet.toml` changed every
node's, and the operator's signed one.

**Cause.** They were hard links of one file. So were the programs.

**Fix.** Each folder gets its own fleet file and programs. The next `init` separates those of an existing deployment.

**Options that lost, and where else I looked.** The forecast stays linked. It can be megabytes, and it is only a hint.

**Test.** `a_file_that_is_copied_over_one_node_s_reaches_no_other` in `deploy/tests/init.rs`.

**Cost.** A copy of each program and two more syncs for each file in each node's folder.

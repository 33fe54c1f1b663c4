# own-write-rerun-for-ever

**Found by** a model, while fixing [own-ctime-thrown-away](own-ctime-thrown-away.md).

**How it showed.** With `sandbox = false`, a program that wrote to its own file was run without end, and `logs` showed nothing.

**Cause.** A run whose program changes is thrown away uncounted, so that an operator's swap costs a task no attempt.

**Fix.** A swap spoils one run of a task, and a program that writes to itself spoils each. So where the sandbox is off, the third spoilt run of a
task in a row fails, and says why. In the sandbox no program can write to itself, and nothing counts.

**Options that lost, and where else I looked.** inotify does not say who wrote. fanotify does, but only to root. A signed program that changes its
bytes was never rerun: the node stops offering the kind.

**Test.** `a_program_that_writes_to_its_own_file_fails_and_says_so` in `crates/corvid/tests/planner/charters.rs`.

**Cost.** With the sandbox off, three swaps during three successive runs of one task cost it one attempt.

# A program on a mount that hangs stops the whole node

**Found by** a tester that is a model, on real nodes. [Its script](../../tests/bugs/hung-program-mount-stops-node/README) tells how it showed.

**Cause.** The runtime's own threads looked at the program's files.

**Fix.** Each look is made on a thread that nobody joins (`jobs/guarding.rs`), and is given up once one of the kind's paths has not answered for 5 seconds. The kind is then absent until that path answers.

**Test.** `a_kind_is_left_to_others_for_as_long_as_one_of_its_paths_does_not_answer`, which failed before.

**Cost.** Two threads are started for each run of a program.

**A checkpoint's key** was also made from a look at the program, on the node's thread. The warden now adds that part. `mounts::a_run_is_drafted_though_the_mount_of_its_program_hangs` failed before.

**Open.** The judging of kinds, at a start and for a new fleet file, still reads the program just after it has answered, so an outage that begins in that moment holds it up. It holds the lock of the vouches meanwhile, so a spare thread alone would not do. That was not built.
`known_issue_a_node_starts_though_its_program_stalls_after_the_first_look` shows it.

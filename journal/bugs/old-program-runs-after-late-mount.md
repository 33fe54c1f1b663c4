# old-program-runs-after-late-mount

**Found by** a tester that is a model, on real nodes.

**How it showed.** A kind named `/opt/job`, and its version was raised. The node started once before that volume was mounted. When the same file was back,
it ran as version 2, and its result was accepted.

**Cause.** The note that a program is old was worked out anew at each start, from the installed files. A missing program dropped it, and so did a missing script
or a `fleet.toml.held` that could not be read. A program that was away when the version rose never got one. A running node did not look again before a run.

**Fix.** At each start a node notes each kind's program with its version. The first form of these notes caused
[two](rollback-runs-newer-program.md) [bugs](reverted-program-never-runs.md), and was replaced. They are checked before each run too. A node that cannot read its notes takes each such program that has a version for an old one.

**Tests.** `an_old_program_that_was_away_during_a_start_is_still_old` and `an_old_program_is_still_old_when_the_note_of_that_cannot_be_read` in
crates/deploy/tests/init.rs failed before. The unit test in `daemon/src/programs.rs` has the running node, and was not run without the fix. The tester's script passes.

**Cost.** A few calls of `stat` for each run of a kind whose version has changed. After rot in `fleet.toml.held`, programs without a hash need a `touch`.

**What is left.** A node knows a program only if it was there at some start. A fleet file that is taken up counts as one.

# old-program-runs-while-named-file-away

**Found by** a tester that is a model, on real nodes.

**How it showed.** `["/opt/job", "/data/table"]` was raised to version 2 and held back. The node started while the table was away, and ran the old job as version 2.
So it did when the command named another table.

**Cause.** A stamp is the sum of the times of the files that are there, so a missing or exchanged file passed for an installation.

**Fix.** A node notes each file's time, and takes a file that is away to be as it last saw it. An old program stays old under a new command that keeps any of its files.
A note that 0.3.0 left holds too, if a file is away at the upgrade.

**Test.** `an_old_program_stays_old_while_another_file_of_its_command_is_away_or_exchanged` in crates/deploy/tests/init.rs failed before. The tester's script passes in both ways.
The test of [the upgrade](upgrade-forgets-outdated-program.md) has a case more, which failed before.

**Cost.** If a node still holds a program back when the command names another script for the same interpreter, that script needs a `touch` unless it is installed afterwards.
So does a program on which 0.3.0 left a note, once after the upgrade, if its command names a path that does not exist.

# cut-off-node-runs-old-program-after-two-changes

**Found by** a tester that is a model, on real nodes.

**How it showed.** While a rover was cut off, the version of `["/opt/job"]` was raised, and later a flag was added. The rover ran its old program as the new version.

**Cause.** A command that changes with the version is taken to be the new program, and the rover saw both changes as one. A file that was added to the command also gave an old program a new stamp.

**Fix.** `init` sees every step. It signs, for each kind without a hash, the earlier versions whose programs a later one has superseded. A program also stays old while its command keeps any of its files.

**The option that lost.** Taking unchanged files for old whatever the command. A new version of an inline script would then need a `touch` of `/bin/sh` on every node.

**Test.** `a_later_change_of_the_command_does_not_renew_an_old_program` in crates/deploy/tests/init.rs failed before. The tester's script passes.

**Cost.** A line in the signed file for each earlier version. 0.3.0 ignores those lines, and the steps that it signed are not in them.

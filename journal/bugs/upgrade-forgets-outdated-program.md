# upgrade-forgets-outdated-program

**Found by** a tester that is a model, on real nodes.

**How it showed.** Nodes of 0.3.0 held back the old program of `["/opt/job", "/opt/models"]`. After the upgrade they ran it as the new version.

**Cause.** The stamps of 0.3.0 take in folders, and those of 0.4.0 do not. The difference passed for an installation.

**Fix.** A start with no `fleet.toml.held` compares the note with a stamp of the old kind, and notes the program anew if they match.

**Test.** `a_program_that_the_last_release_took_for_old_stays_old_until_it_is_installed` in crates/deploy/tests/init.rs failed before. The tester's script passes.

**Cost.** None.

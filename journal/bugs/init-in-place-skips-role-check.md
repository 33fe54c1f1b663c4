# `init` checked no change that was made in the signed file itself

**Found by** a tester that is a model, on real nodes.

**How it showed.** The operator edited a role in `basin/fleet.toml` and ran `init` on that file. It signed other first
witnesses, and one plan file became two plans.

**Cause.** `init` took `basin/fleet.toml` for the file that it last signed, and so compared the edit with itself. The
checks of the fleet's name and of programs' versions had the same flaw.

**Fix.** Only a copy that verifies counts as the last one. `init` keeps a second as `fleet.toml.issued`. A folder of
0.3.0 has none, so there it refuses to sign its own file if that was edited.

**The option that lost.** Having nodes refuse such a signed file would strand them on a change that 0.3.0 signed.

**Test.** `an_edit_of_the_signed_file_itself_is_checked_like_any_other` in crates/deploy/tests/init.rs failed before.

**Cost.** One more file in the operator's folder.

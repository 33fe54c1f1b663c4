# rollback-signs-other-program

**Found by** a tester that is a model, on real nodes.

**How it showed.** After version 2, the operator signed the fleet file of version 1 again, with the new `./job` still in place. An open plan of version 1 got accepted results of both programs.

**Cause.** `init` compared a program only with that of the last signed file.

**Fix.** `deployment.toml` keeps the hash of each kind and version, and `init` compares with that.

**Test.** `a_changed_program_needs_a_new_version_or_the_operator_s_word` in crates/deploy/tests/init.rs has the case, which failed before. The tester's script passes.

**Cost.** None. Of the versions that 0.3.0 signed, only the last is known.

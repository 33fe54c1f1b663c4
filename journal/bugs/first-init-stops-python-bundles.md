# `init` signed another bundle for unchanged files, whose parts no node had

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/first-init-stops-python-bundles/README) tells how it showed.

**Cause.** It compiled the modules anew, so the bundle changed with the release or the Python that ran it.

**Fix.** While a kind's version and files stay, so does its signed bundle. The files are compared with that bundle less its bytecode, so no record has to be right.

**Test.** `a_signed_bundle_stays_for_as_long_as_its_files_and_version_do` in crates/deploy/tests/bytecode.rs, which failed before.

**Cost.** A bundle that was signed uncompiled stays so until its files or its version change.

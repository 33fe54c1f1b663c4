# What the release archive holds

The archive of 0.4.0 had 60 dead links, no third-party notices, and only the build machine's target.

**Links.** The manual links into the journal, and the journal into the source, so adding the journal would only have moved the dead links.
The archive now has every tracked file, and the repository's test of links covers it. It is 19 MB.

**Notices.** `scripts/notices` copies the licence files of the 265 crates that are linked. Going by each crate's stated licence was not tried, since
C code that a crate carries can have files of its own, as zstd's does. Four crates have no such file, and go in whole.

**aarch64.** The script was run with Rust 1.95, a standard library built from source, and Debian 12's cross-compiler. The unpacked archive had no dead link.
Under `qemu-aarch64`, a simulated sol of five rovers gave the step hash that x86-64 gives. No node or sandbox was run there, and CI builds no archive.

# dev-stdout-word-runs-old-program

**Found by** a tester that is a model, on real nodes. It shows at a728b13 too.

**How it showed.** With `command = ["/opt/job", "-o", "/dev/stdout"]`, a raised version was run by the old program.

**Cause.** A node takes a new time on any absolute path of the command for an installation. For the node, `/dev/stdout` is its own log.

**Fix.** Only regular files count, and none that is reached through the node's own descriptors or `/proc`.

**Test.** Two more cases in `a_program_does_not_run_as_another_version`, in `crates/daemon/src/programs.rs`.

**Cost.** After installing into a folder that the command names, an operator must `touch` the program. A note from an earlier release that such
a kind is outdated no longer matches, so install its program before upgrading the node.

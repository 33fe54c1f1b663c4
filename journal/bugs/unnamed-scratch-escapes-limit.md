# unnamed-scratch-escapes-limit

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** 16 files from `tempfile.TemporaryFile` held 160 MB under an output limit of 20 MB.

**Cause.** The patrol added up only what has a name in the working folder.

**Fix.** It also adds the deleted files of that folder that the task's processes hold open, each once
(`warden/open.rs`).

**Options that lost, and where else I looked.** Still not counted: a deleted file that is only mapped, and a folder that
the task has made unreadable. Each such file is held to the kernel's limit, and a full disk ends the run.

**Test.** In `crates/runner/tests/tasks`: `scratch_files_without_a_name_count`.

**Cost.** Each patrol lists the processes' descriptors.

# signed-program-never-replaced

**Found by** a tester that is a model, on real nodes.

**How it showed.** `["./job", "/opt/table"]` was raised to version 2, and the table was written before the new program came. Nodes received that program and never installed it.
An upgrade from 0.3.0 in between did the same, if the command named a folder.

**Cause.** A node replaces only the file that it found old, since another may be the next version. It told that by the times of all the command's files.

**Fix.** For a kind with a signed hash, only the program's own time counts. A note of 0.3.0 is converted to that.

**Test.** `a_signed_program_is_due_for_replacement_whatever_else_its_command_names` in crates/daemon/src/programs.rs failed before. The tester's script passes in both ways.

**Cost.** None.

# A program that prints lost its input's name by a cut at the first dot

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/printing-program-cut-at-dot/README) tells how it showed.

**Cause.** Without `{output}`, inputs were given as `../data/…`, so that `$PWD/$1` needed no link.

**Fix.** Every command gets the same absolute paths, which also survive a `cd`. A printing program whose command or script mentions its working folder gets [the link](../decisions/the-outputs-name.md) from the start, and the old paths if it then lists that folder. Scripts that the command names outside a bundle are now searched too.

**Test.** `names::an_input_has_its_own_name_beside_its_companions` in crates/runner/tests/tasks. It failed with the fix taken out.

**Cost.** Outputs that hold such a path change, as those of `wc` and `sha256sum` do. Each input takes 22 more bytes of the command line. A printing program that joins paths in compiled code, or in a module that it imports, and hides the error, now meets [the known issue](link-in-working-folder.md) that programs with `{output}` have. That takes three habits, where the cut took one.

**What was tried for that issue.** Only by argument. With namespaces, `$PWD/$1` could lead somewhere without an entry in `.` only if `$PWD` named another folder than `.`, and then `$PWD/file` and `./file` would differ. To refuse a result instead, the node would have to see a failed lookup. tmpfs keeps no trace of one, and a tracepoint at the end of every call would slow the whole machine.

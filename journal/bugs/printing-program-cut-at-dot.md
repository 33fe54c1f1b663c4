# A program that prints loses its input's name by a cut at the first dot

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/printing-program-cut-at-dot/README) tells how it showed.

**Cause.** Without `{output}`, inputs are given as `../data/…`, so that `$PWD/$1` needs no link.

**Fix.** Every command gets the same absolute paths. That had been undone once, as told below, since nothing showed that a program had put `./` before one. Now [its failed lookup does](../decisions/the-outputs-name.md#asking-the-cache-of-failed-lookups).

**Tests.** Those of `habits` on cutting and joining, in crates/runner/tests/tasks, which failed before. This bug's script and that of `./` both pass.

**Cost.** A program that prints its path, as `wc` does, gives other bytes than under 0.7.0, and so does one that counts the parts of a path. The changelog has the step. Spot checks compare only within a release, but an open task that both releases run can be flagged.

**A fix that was undone.** It gave every command the same absolute paths, and the script passed. We reckoned that a printing program would then need three habits to go wrong.
It needs one. Another tester showed that [`./"$1"/*.csv`](../../tests/bugs/dot-slash-input-accepted-empty/README), the usual guard against a leading dash, then finds nothing and has `0` accepted, with no error to hide.
Java's `Paths.get(".", arg)` and Node's `path.join(".", arg)` failed too. Programs that were right under 0.7.0 must not turn wrong.

A path that is both relative and free of dots needs an entry in the working folder, which a listing shows. So each form spoils some program, as with [`{output}`](link-in-working-folder.md).

**A wrong guess.** This was then argued, and overlooked that an overlay keeps the trace. With namespaces, `$PWD/$1` could lead somewhere without an entry in `.` only if `$PWD` named another folder than `.`, and then `$PWD/file` and `./file` would differ. To refuse a result instead, the node would have to see a failed lookup. tmpfs keeps no trace of one, and a tracepoint at the end of every call would slow the whole machine.

**A third form, argued and not built.** The path could be relative and free of dots, through the link that joining programs get, with `../` again in a second try if the first has listed the folder. That serves both the cut and `./`.
For all programs, it runs each `python3 -m` twice, and those keep the bug. Only for scripts that have the words of a cut, it misses compiled programs, and also catches the right `${name%%.*}` of a base name.
Either way, a right program that prints its path, as `wc` does, gets other bytes than under 0.7.0. It would also differ between nodes, since one without times of access always falls back.

# cut-off-node-holds-sound-program, upgrade-holds-program-with-slash-word

**Both are open, and have no test.** A tester that is a model found them on real nodes. The fixes that keep [an old program from running as a new version](old-program-runs-while-named-file-away.md) caused them.

**How they show.** A node runs no task of a kind until its unsigned program is touched, in two cases.

- It missed some versions, and the fleet then went back to one with another path, or on to an inline `sh -c` script. With such a script, the file to touch is the shell.
- It was upgraded from 0.3.0 after a version had been raised, and a word of the command starts with `/` and is no file. If its `fleet.toml` was also edited by hand, a restart undoes the `touch`.

**Cause.** `init` marks all earlier versions as superseded at any step that keeps a command, even those that had other files. And `adopt_notes` takes a path that never existed for a file that is away.

**Why the fixes were kept.** The bugs that they ended had wrong results accepted, and these only hold work back. No further change was tried: each of the last two changes to this rule caused new faults.
A stamp of file times cannot say which version a file is. A program that `init` copies has a signed hash, and has none of these faults.

# The output's name

Up to 0.5.0, `{output}` was the bare word `output`, and [a scratch file of that name](../bugs/scratch-named-output-empties-result.md) spoilt the result.
Programs that worked then must keep their bytes.

| Option | What came of it |
| --- | --- |
| An absolute path | Built and undone. `$PWD/$1` emptied the result, and without namespaces the path differed in each run. |
| `../made/output` | Argued only. A program that cuts at the first dot loses files. |
| `../../(past the root)/absolute/path` | Built and undone. It survives a `cd` and `$PWD/$1`, and passed seven of eight scripts on the output's path. In the eighth, a program that cuts at the first dot had a folder accepted without one of its files. |
| A link or folder in the working folder | Argued only. `*` would match it, where the folder used to be empty. |
| `output`, with a check for collisions | Argued only. The scratch file and the output have one path, so no watcher can tell them apart. |
| A bare name that no program would choose | Chosen. |

No path without dots survives both a `cd` and being joined to `$PWD`. The rare name shows where output was left after a `cd`. That run fails. The name also shows
in an output that holds its own path. Such a program runs again with `output`, and so keeps its bytes.

These remain:

- The bytes differ from those of 0.5.0 if the name is in the output only compressed or hashed, or if the output holds it and the kind keeps checkpoints.
- A program that leaves a differing draft at `draft/$1` [fails](../bugs/scratch-with-outputs-name-fails-task.md).
- A write after a `cd` [goes unseen](../bugs/write-after-cd-goes-unseen.md) if it leaves no file.
- A program that puts its path into its output, and also makes and removes a scratch file named `output`, still collides.

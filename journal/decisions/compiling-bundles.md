# Compiling a bundle's Python

## The problem

A bundle's files are read-only and have one time. So the bytecode that pip leaves, which is checked by time and size, never matched, and each run compiled every module that it imported.
Bytecode that did match, or that is never checked, could run in place of a changed source. The manual asked users to run `compileall` with the right option.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
| --- | --- |
| Each node compiles as it unpacks | It always has the right Python, and no bytecode crosses a link. But the signed hash would not cover what runs, and every rover would spend the time |
| `init` compiles in the user's folder | It needs no copy. But it changes a folder that may be read-only or under version control, and the hash that asks for a new version would follow the desk's Python |
| Rewrite the header of pip's bytecode | It trusts a time and a size, which is the fault |
| **`init` compiles a copy, and only bytecode that Python checks against the source's hash is kept** | Python itself then refuses stale bytecode, whoever made it. A node with another Python ignores it, and is as slow as before |

The copy inherits the last bundle's bytecode. Compiling need not give the same bytes twice, so an unchanged module could otherwise be sent again. It also makes a second `init` cheap.

## Measured

scikit-image with its dependencies: 2,410 modules, 295 MB, Python 3.11. A debug build, on a heavily loaded machine, one run each.

| | before | after |
| --- | --: | --: |
| CPU seconds of a small task, with one thread | 2.12 | 0.97 |
| CPU seconds of the first `init`, and of one after an edit | 3.7, 2.2 | 17.5, 7.1 |
| CPU seconds of `try`, which keeps nothing | 9.5 | 19.3 |
| New bytes for a line added to a script | 11 kB | 12 kB |
| To the top of a module of 54 kB | 23 kB | 51 kB |
| To the top of a module of 409 kB | 22 kB | 218 kB |

The last row misses the aim of 100 kB: an added line renumbers every function below it. Leaving such a module uncompiled would cost each run more than the link saves once.
Only a few bytes of each function change, so a part that is compressed against the old bytecode should be small. That was not built: it changes the recipe's format, and a new node would need every earlier part.

## Bytecode that was cut short

A tester that is a model gave `init` a `TMPDIR` of 300 kB for a module of 229 kB. Python 3.11's `py_compile` makes one unbuffered `write`, and does not look at its count.
So `init` signed 77,824 bytes of a longer file with no warning, and `import` failed with `EOFError` in the unpacked bundle. The header was right, so the next `init` inherited the file.
The script now writes the bytecode itself, and renames it once it is whole.

A changed module also inherited its old bytecode, which stayed if the module could not be compiled. Python refuses that, but not under `--check-hash-based-pycs never`. Only an unchanged module inherits now.

## The bundle that was sent again

With `--same-output`, a changed comment moved 100 MB among six nodes, and now moves 0.01 MB. The old bundle leaves the fleet file, so the node's next look began with no part known to be sound.
It took the new recipe in, and asked for all that this names before it had looked on its disk. Now it looks until no recipe names more.
Reading the code showed a second way: the hourly tidying deleted week-old parts while the recipe that names them was on its way. It now waits for the recipes that are needed.

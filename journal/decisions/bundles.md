# Bundles: a program with its dependencies

## The problem

Only one file of at most 1 MB travelled with a fleet file. In a model's trial as a planner, a program imported a second file, and 39 of 72 tasks failed.
With `site-packages` as an input, its 252 MB were unpacked for each task (1.68 s against 0.87 s), and a changed line sent them all again.

## Options

Only the last was built. The others were argued.

| option | why not, or why |
| --- | --- |
| In the ledger, as small programs are | Every node holds that in memory for good, and state crosses a link before urgent results do |
| Each folder as one dataset | A changed line sends the folder |
| Each file, or each chunk, as a dataset | 250 MB are about 25,000 chunks. A node asks for 4,096 names at a priority, and their list alone would be 800 kB for each version |
| **Chunks gathered into parts of 1 MB, and a recipe of runs within parts** | A first version is 250 names. A later one adds a part with the new chunks, and a recipe of about 35 bytes a part |

Only `init` cuts, so the chunker is no part of any format. A node just joins pieces.

## Who puts the parts

If every node that had a bundle put it, a new fleet of 60 would store it 60 times over and drain all that to the landers. So a node puts a part
only when a neighbour asks for it and its own store lacks it. That needs every node on the way to ask, so those without slots fetch bundles too.
A newcomer with several neighbours can still have each of them put a copy.

## Versions

The first design had `keep = ["1"]` in the fleet file. An operator who forgot it would strand open plans, as before. So `init` signs the last 8
versions of each bundled kind by itself, and a node unpacks an earlier one only while an open task names it.

Nodes could have taken earlier versions from the old fleet files in their ledger. But a home gives up on a task whose version it does not know,
and would have done so at each start, before its driver had read them.

## Mistakes on the way

The earlier versions' tables were first signed as TOML. The signed lines leave out blank ones, which would have changed a script of several lines.

`init` compared only the bytes of a version's program, so open tasks gave other results after an edit of `command` or `environment`. The first fix mixed those
into the bundle's hash, and so missed every other kind. `deployment.toml` now has their hash for each version of each kind. It is taken as if the fleet file lay in `/`,
since the parser makes `./program` absolute, and a moved folder would look like a change.

A checkpoint's key had the kind's key among the fleet's kinds, which turns from `NAME` into `NAME@VERSION` with the next version. So a rollout made every long task begin afresh.

At first a node checked an unpacked bundle only when it started. A model that tested it edited a file under the running node, and the results were
accepted as that version's. Now the times of all its files are compared before and after each run. [Large bundles](large-bundles.md) has what that cost, and what replaced it.

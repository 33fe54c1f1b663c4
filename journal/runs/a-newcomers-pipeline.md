# A newcomer's pipeline, and a second look at devices

The tester was a model that had not seen Corvid. It read only the README, the quickstart and what the commands print.
Its three scripts calibrate six FITS frames (astropy), find their stars (scipy) and chart them (matplotlib), on three real nodes.
The target was at most one correction. **It took seven.** All 13 results were then the same, byte for byte, as those made by hand.

| | What it wrote | What it was told | Correction |
| --: | --- | --- | --- |
| 1 | Absolute paths to its venv's Python and its scripts | "the sandbox refused it …; add that to the kind's `readable`" | Added the venv and its Python |
| 2 | `{output}` for `savefig` | "the program wrote output.png, and no output; … put {output}.png" | Did so |
| 3 | Relative paths, to have the scripts shipped | Python's "can't open file", and nothing from Corvid | Guessed `bundle`, a word from `try --help` |
| 4 | The same version | "raise the version, or add --same-output" | Did so |
| 5 | `bundle = "tools"` | "expected a sequence" | Made it a list |
| 6 | `tools/chart.py` | "neither `command` nor `environment` uses {bundle}" | Put that before the path |
| 7 | A new version, with the venv still in the command | "a node runs this version once it is told `corvid installed`" | Added `--installed` |

The last five came from trying to ship the scripts, and the libraries were never shipped.
It also moved the ports, since the machine was shared. That is not counted, but each `init` put them back.

Six messages of the seven named the cure. The common cause was that neither page showed a kind with a script of one's own.
The quickstart now has one, with its bundle, version and extension. Following it, the same tester shipped all three libraries (400 MB) to running nodes with no correction, and again got the same bytes. That is no blind trial, and a fresh tester has yet to read it.

## Taking the fixes out

Each was switched off in turn, and the new tests were run.

| Taken out | Tests that failed |
| --- | --- |
| Counting runs on a device | All five in simulation, and the one on real nodes |
| Only nodes with the device are hosts | One in simulation, and the one on real nodes |
| Urgent work stops the holder; no slots are kept for a taken device; an idle device goes first | One in simulation for each |
| Opening the device in the sandbox | The runner's, and the one on real nodes |
| Keeping it from other kinds | The runner's |
| `try` runs what is upstream | Its own |
| Keeping a good run's log | Its own |

The node's check that it can open its device, and the refusals in the fleet file, were not taken out.

## A second newcomer

Another model then had only the README and the new quickstart. It fed 12 JPEGs from a folder through Pillow, DuckDB and ReportLab on four nodes, and made **two corrections**, where the target is one.

1. DuckDB chooses its reader by the extension, and the results of the first stage had none. Only DuckDB's message told of that.
2. The PDF differed from its run by hand, which lacked `SOURCE_DATE_EPOCH`. With that, all 25 results were the same.

The quickstart now says both, and no third newcomer has tried it. Right after `init`, `corvid kinds` also showed an empty table for 20 s, with no sign that the kinds were coming.

## Trying to break them

A character device for two tasks was made in a scratch folder, and its holders were read from `/proc` every 30 ms.

| Trial | Outcome |
| --- | --- |
| Suspension, urgent work, `SIGKILL` and a clean restart of the node, and a kind with checkpoints | Never over two holders. No run was resumed from a checkpoint |
| A kind without the device opens it | Refused |
| It is removed during a run, for good or for 2.5 s | The run is thrown away, and the later one uses the device |
| Its mode is 0 for 2.5 s during a run | **The program's fallback was accepted.** The node looked only before and after, and the sandbox only at the inode. Now a run gives no result if the file's change time has moved |
| `try` after a change to an upstream task whose old result is on the node | **It used the old result without a word.** It now says so. To make it again regardless would rerun hours of work for a change to the last stage |
| `logs` of a revised plan | The plain name shows the original's runs. `PLAN@r1` shows the revision's, and so none of a kind that it only kept |
| `logs` five seconds after a release | The log was still there, as was the result |

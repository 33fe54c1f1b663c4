# Slips that leave a plan valid

Testers that are models had wrong results accepted from plans that broke no rule. In each case the planner's meaning cannot be known for sure, so the question was where to refuse.

## A stray comma

`raw/a,raw/b` with no quotes, in a row that leaves out its last cell, is sound CSV with `raw/b` under `notes`.

| Option | Verdict |
| --- | --- |
| Warn | The task still runs without its input. |
| Refuse short rows | The faulty row is not short. |
| Refuse `notes` or `args` after a list | Exact, but the manual's own example has `args` after `inputs`. |
| **Refuse a next cell that looks like more of this one** | Chosen. |

Under `notes` or `args`, that is words in the same first folder, or that differ only in their digits. After `inputs`, a note of nothing but paths counts too. After a whole number, so do `000` and a note that is a number.
After `args`, so do a number after a number, as in `--bands=1,2`, and a note with an option among its first two words. But only a comma is doubted there, since a spreadsheet cannot be made to quote the cell.
A name that repeats the last of a list is no slip, and a cell in quotes is never doubted. `--bands red,green` before `notes` still passes, since "green" is a fine note. So does `9,600` before `rate_back`.

## What spreadsheets leave

Errors are told by their shape, since Excel translates them. `#FF0000` passes. A bar is refused beside a space or between two paths, but `vis|nir` stays one name, as [it was made to](../bugs/csv-bar-splits-input.md).
A JSON list passes anything on purpose. The example program for spectra already refused such cells. Of 118 variants of a plan and a forecast, none changed its outcome, and two got a clearer message.

## A number in a string

`is = 5` and `is = "5"` are stored alike, and to part them would change plans' ids. Comparing as numbers would open `is = "1.1"` on the version "1.10", and comparing as text closed `is = 5` on "5.0".
So only a point and zeros are ignored, and any other spelling of the same number fails the task with its cause.

## A missing folder

A program that lists an absent calibration folder finds nothing, and both of its runs agree. Each `readable` path is now part of a program's identity, so it is checked before and after each run, and on an idle node.
An empty folder counts as missing, since nothing else tells a bare mount point. A folder that lacks only some files, or a disk mounted deeper inside it, is not noticed.

# Rows above the header were dropped, and a commented row ran

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A sheet that was sorted with its header gave 5 of 20 tasks. A row commented out as `#a/2,...`
ran as the task `#a/2`.

**Cause.** `Table::find` skipped whatever stood above the header. A row with `#` and no space was kept so that
`#N/A` would not vanish, and then nothing refused it as a name.

**Fix.** A line above the header that fills as many cells as there are required columns is refused. So is any
row whose first cell starts with `#` and that is no comment.

**Options that lost, and where else I looked.** Skipping `#a/2` would also skip `#N/A`. Reading the rows above
the header would guess at what a title is. Forecasts share the code.

**Test.** `a_row_is_not_taken_for_a_title_nor_a_comment_for_a_row` in `formats/tests/as_written.rs`.

**Cost.** A title of five cells needs `# ` before it, and the first column cannot hold a value that starts with
`#`.

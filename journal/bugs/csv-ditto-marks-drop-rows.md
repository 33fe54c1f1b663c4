# csv-ditto-marks-drop-rows

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [csv-open-quote-drops-rows](csv-open-quote-drops-rows.md).

**How it showed.** A plan had `notes` as its third column, and a ditto mark in two rows running. `submit` took 3 of 4 tasks, and gave one the later cells of the next.

**Cause.** The file is valid CSV. The guard asked whether the part of a later line that lies inside the quotes fills five cells, which holds only for a late column.

**Fix.** A quoted cell is also refused if it opens and closes in the same column of two lines that are each a whole row without their quotes.

**The option that lost.** Asking only whether both whole lines are rows. That refuses every true note of two lines in the middle of a wide sheet.

**Test.** `two_stray_quotes_in_an_early_column_swallow_no_row` in crates/formats/tests/as_written.rs.

**Cost.** Such a true note is refused if its last line has just as many delimiters as there are cells before it.

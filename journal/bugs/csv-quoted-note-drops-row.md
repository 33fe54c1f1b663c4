# A note that began with "# " dropped its row

Found by a tester, a model that tried plan files as people save them.

**How it showed.** `notes` was a CSV plan's first column, and one note was `"# of rocks, by size"`. `submit` exited 0 with one task of two.

**Cause.** `is_skipped` took any first cell that starts with "# " for a comment.

**Fix.** Where the first column is `notes`, such a line is refused if the rest of it would be a row. Quotes cannot decide it: a spreadsheet saves `# of rocks` without them, and quotes a comment that holds a comma.
No other column holds free text, though a first column of `args` that starts with a lone `#` still reads as a comment.

**Cost.** In such a sheet a row cannot be commented out.

**Test.** `as_written::a_note_in_the_first_column_drops_no_row`.

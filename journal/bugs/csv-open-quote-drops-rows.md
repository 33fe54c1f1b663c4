# An open quote in a CSV file swallowed the rows below it

**Found by.** A tester that is a model, on real nodes.

**How it showed.** `submit` took 3 of 20 tasks, and `forecast --publish` 3 of 20 contacts, with exit 0, when a
note or a comment had a quote that was never closed.

**Cause.** The `csv` crate accepts any text: the end of the file closes a quote, and so does any later quote.
Comments went through it too.

**Fix.** `formats/src/quotes.rs` finds each record's end before the crate reads it, and refuses a quote that is
not closed at its cell's end. Lines that start with `#` never reach either. Two stray quotes can also make valid
CSV, as `"north` and a later `drill 5"` do, so a quoted cell is refused if one of its later lines has the cells
of a row.

**Options that lost, and where else I looked.** The crate has no strict mode. Refusing every cell of several
lines would refuse notes that spreadsheets save. Plans, forecasts and CCSDS traces all use `Table::rows`.

**Test.** `a_quote_that_is_left_open_swallows_no_row` in `formats/tests/as_written.rs`.

**Cost.** A second pass over the text. A note of several lines is refused if a later line has five or more parts
between delimiters.

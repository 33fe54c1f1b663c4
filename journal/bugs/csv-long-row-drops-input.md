# csv-long-row-drops-input

**Found by** a tester that is a model, on real nodes.

**How it showed.** Under a header that ends `inputs,notes`, the row `raw/0,raw/1,` ran on one input of two.

**Cause.** A cell beyond the header was refused only if it was filled.

**Fix.** A row that is longer than the header is refused if it fills both a list and the optional column after it.

**Options that lost, and where else I looked.** Refusing every long row would refuse harmless trailing commas. A row that also leaves its last
empty cell out has the header's length, and nothing tells it from a note; the manual now says that such a cell needs quotes.

**Test.** `a_list_without_quotes_spills_into_no_other_column` in `crates/formats/tests/as_written.rs`.

**Cost.** A sound row of that shape must lose its trailing comma.

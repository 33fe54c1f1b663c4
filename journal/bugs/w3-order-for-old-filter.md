# An order went to the filter before the one that was shown (W3)

**Found by.** A tester that is a model, in Chromium on real nodes.

**How it showed.** With `a/` listed, `b/` was typed and Cancel clicked. The page showed `b/`, and `a/` was cancelled.

**Cause.** The button kept the filter of the rows that were last loaded.

**Fix.** The filter is read from the address when the question is asked. Each dialog names the filter and gives a count.
It costs nothing.

**Test.** "an order is for the filter that is typed, before its rows have come" in
crates/console/browser/orders.test.js, which holds back the new rows.

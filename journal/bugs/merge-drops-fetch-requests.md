# A merge forgot what the spare store was asked to fetch

**Found by** a tester that is a model, with [a script](../../tests/bugs/merge-drops-fetch-requests/README).

**How it showed.** A rover took a fetch on its spare store. Once its disk was back, the data never came.

**Cause.** `joined` kept the ledger and the book, and took every other record for one disk's own past.

**Fix.** It takes the fetches that the disk lacks, under new numbers. So a merge that is cut short and done again adds none twice.

**Test.** CI runs the script, which fails without the fix.

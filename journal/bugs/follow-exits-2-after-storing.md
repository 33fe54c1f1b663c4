# A link in a followed folder ended the follower

**Found by** a tester that is a model, with [a script](../../tests/bugs/follow-exits-2-after-storing/README).

**How it showed.** A camera linked `latest.png`. The follower exited 2, which says that nothing was changed, and stored no further frame.

**Cause.** Each pass checked the whole folder as bad input, as a single `--each` must before it stores anything.

**Fix.** A follower names an entry that can be no dataset once, as refused, and goes on. It does so in its first pass too, or a supervisor's restart would fail for ever. A file that cannot be read is refused alike, also without `--follow`, and is tried in each pass. An error that ends a follower after it has stored anything exits 1.

**Test.** `a_follower_names_an_odd_file_once_and_never_says_that_it_changed_nothing`.

**Cost.** None.

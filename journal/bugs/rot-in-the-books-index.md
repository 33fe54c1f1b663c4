# Rot in the book's index

**The problem.** SQLite does not notice a flipped bit in a key. The first design took that to cost one line, until the scrub put it back. It costs more.
On real nodes, a rover had 12 released names under `raw/a/`. With one bit of `book.db` flipped, the fourth key began `rcw/`. That ended the listing, and `seal` exited 0 with 3 names, which is for good.
The scrub adds the right line and never removes the wrong one. A wrong key also sends searches for its sound neighbours the wrong way.

A lost, emptied, cut or zeroed file did no harm, and nor did a full file system.

| Option | For | Against |
| --- | --- | --- |
| Check the whole index at each start | Simple | That cost is why the index has a file of its own, and rot also comes between starts |
| A checksum on each SQLite page | Sees all damage | It takes an extension of SQLite, in C |
| A checksum on each line that is found | Cheap | A misled search finds nothing, so it has nothing to check |
| **The same, and on the lines on either side of the answer** | Sees every search that a key has misled | Two seeks for one |

A binary search ends between two keys that it has compared. If a wrong key turned it, every later step goes back towards that key, so it is one of the two.
A line that fails counts as any other damage: nothing more is committed, and the next start makes the index again.

- The queries only seek. SQLite may test a condition on two columns on each line, and would then pass over the rotten one.
- An insertion is checked as a search is. A misplaced line would pass its checksum, and mislead others.

With 300,000 names, in processor time of a test build, three runs each:

| | Before | After |
| --- | --: | --: |
| A name that is not there | 3.2 to 4.1 µs | 6.5 to 8.8 µs |
| Making the index | 0.45 to 0.58 s | 1.05 to 1.14 s |
| Its size | 8.9 MB | 10.7 MB |

A line that vanishes whole is missed too, since [each has the checksum of the one before](book-bit-seals-short.md). `a_line_that_has_vanished_from_the_index_is_missed_before_anything_rests_on_that` shows that.

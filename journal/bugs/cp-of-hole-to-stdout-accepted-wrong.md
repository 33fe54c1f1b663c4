# cp-of-hole-to-stdout-accepted-wrong

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [reopened-stdout-writes-at-wrong-place](reopened-stdout-writes-at-wrong-place.md).

**How it showed.** `cp f /dev/stdout; echo END`, where `f` ends in a hole, was accepted with `END` inside the copy.

**Cause.** `cp` ends such a copy with `ftruncate`, which leaves its position short of the end. The opening shared that position with descriptor 1. The
rehearsal did not start for an opening before any output, and shared the position too. So it also missed this after a header, if enough was printed to cover the hole.
Any opener that seeks back or uses `pwrite` did the same.

**Fix.** In `warden/stdout.rs`, a rehearsal sends every write after the first opening to the end, so one that would land in earlier bytes changes the hash.
Only a program whose output all comes through one opening is spared it. That opening gets a position of its own, as on a plain file, and the try
counts if no earlier descriptor has moved.

**Options that lost.** Holding up `ftruncate` misses seeks and clones. A look at the last position misses a hole that later output has covered.
A rehearsal for every opening would refuse a lone `cp`, or a program that mends its header, which 0.3.0 served.

**Test.** In crates/runner/tests/tasks/outputs.rs, `nothing_is_printed_into_what_an_opening_has_left`, whose seven cases were all accepted before.
`an_opening_may_seek_if_it_writes_all_of_the_output` has what must keep working.

**Cost.** A program that opens `/dev/stdout` first and then prints to descriptor 1 runs three times in full, where it ran once. One that prints through more than one
descriptor fails if it seeks after an opening, even soundly, or if it needs `sendfile`, which Linux refuses on a file that appends. That includes
one that only truncates `/dev/stdout` and then seeks in descriptor 1, which 0.3.0 served.

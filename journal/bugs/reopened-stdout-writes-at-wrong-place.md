# reopened-stdout-writes-at-wrong-place

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [suspension-cuts-accepted-output](suspension-cuts-accepted-output.md), which caused it.

**How it showed.** `echo header; seq 3 | sort -o /dev/stdout` was accepted with seven zero bytes for its header.

**Cause.** Every opening of standard output got a copy of the first descriptor, and so its position, whatever the program had asked for.

**First fix.** An opening that counts on a position of its own failed the run. That left a program that truncates standard output after other
output, and then seeks in it: `echo header; prog > /dev/stdout` was accepted as `4eader`. I found five more of the kind, such as a
long-lived appending descriptor and a position that is printed.

**Fix.** The warden cannot see seeks, so it compares results (`Stdout::open_again`). The second try is a rehearsal, in which an opening
truncates or appends as it asks, and what it truncates goes into a hash. If none did so after other output, and none appended, that try counts.
Otherwise a third goes on where the output stands, and must give the same hash. If it does not, the run fails with the advice to use
`{output}`. The check of the position at each opening is gone; it raced with other writers. Only one opening that neither truncates nor appends is
served, since two would share a position. A refusal no longer waits for inotify.

[A later fix](cp-of-hole-to-stdout-accepted-wrong.md) made the rehearsal stricter.

**Options that lost.** Holding up seeks [lets signals break them](seeking-stdout-now-fails.md). Taking the rehearsal's bytes mends the case above, and breaks
its mirror, in which the first writer seeks back after another's opening. A hash of the earlier output misses a seek that lands just past it.

**Test.** In crates/runner/tests/tasks/outputs.rs, `bytes_that_depend_on_how_an_opening_is_taken_fail_the_run`, whose six cases were all accepted before.
`a_program_that_cannot_be_given_its_output_again_is_told_the_way_out` has those of the first fix.

**Cost.** A program that appends by `/dev/stdout`, or truncates it after other output, runs twice in full. It fails if its processes race to print.
Two that 0.3.0 served fail too: one that mends standard output through `r+`, and one that appends by `/dev/stdout` and also seeks back in descriptor 1.

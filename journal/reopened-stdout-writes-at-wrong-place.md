# reopened-stdout-writes-at-wrong-place

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [suspension-cuts-accepted-output](suspension-cuts-accepted-output.md), which caused it.

**How it showed.** `echo header; seq 3 | sort -o /dev/stdout` was accepted with seven zero bytes for its header.

**Cause.** Every opening of standard output got a copy of the first descriptor, and so its position, whatever the program had asked for.

**Fix.** Only an opening that truncates or appends gets that, or one for writing while the file is empty, and only if the position is at the end. Any other fails the run, with the advice to use `{output}`.

**Test.** Three cases of `a_program_that_cannot_be_given_its_output_again_is_told_the_way_out` in crates/runner/tests/tasks/outputs.rs, of which I saw the first fail before. The second restores a case that the
earlier fix had dropped from its test.

**Cost.** Such programs fail, where 0.3.0 gave what they write into a file.

**What is left.** A program that truncates standard output after other output, and then seeks in it, writes into that other output. Holding up every seek would catch it, and
[let signals break them](seeking-stdout-now-fails.md). `a_seek_in_standard_output_that_was_opened_again_lands_in_earlier_output` in crates/runner/tests/tasks/known_issues.rs shows it.

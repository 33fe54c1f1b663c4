# fortran-open-of-stdout-fails

**Found by** a tester that is a model, on real nodes with no fault. It worked in 0.3.0.

**How it showed.** A Fortran program with `open(9,file="/dev/stdout")` failed, with the advice to use `{output}`.

**Cause.** A first opening that neither truncates nor appends was served only if it was for writing alone. Fortran opens for reading and writing.

**Fix.** That is served too, where the opening gets a descriptor of its own. The run still fails if anything else prints.

**Test.** `the_only_opening_may_be_for_reading_and_writing` in crates/runner/tests/tasks/outputs.rs failed before.

**Cost.** None is known.

# same-file-refused-after-upgrade

**Found by** a tester that is a model, on real nodes, in a trial of the upgrade. It is a cost of the fix for [numbers-in-args-are-changed](numbers-in-args-are-changed.md), and **stays**.

**How it showed.** A file with an unquoted `0.50` in `args` was submitted under 0.3.0. After the upgrade, nodes that knew the plan refused the same file. A node that had not heard of it made a second plan, and the result was flagged.

**Cause.** 0.3.0 read `0.5`, and the plan's id covers what was read.

**Why it stays.** The two readings run different commands, so they are two plans. Taking the file for the old plan would bring the bug back for it, and a node that has not heard of that plan could not know. The changelog gives the step:
write the number as 0.3.0 read it, and the id is the old one. `a_number_stands_for_its_own_text` in crates/formats/tests/as_written.rs holds the new reading.

# pin-refused-halfway

**Found by** a tester that is a model, on real nodes.

**How it showed.** `corvid pin 'p/{0..100500}'` exited 2, which means that nothing was changed, and left 100,000 pins.

**Cause.** The command sends 10,000 names at a time, and gave the exit code of the part that was refused.

**Fix.** It checks the names and their number before it sends any. A node's earlier pins can still make it refuse a later part. The command
then exits 1, and says how far the order holds. `release`, which also sends parts, already checked its names first.

**Test.** `a_pin_that_exits_as_bad_input_has_pinned_nothing` in crates/corvid/tests/planner/data.rs.

**Cost.** None.

# closed-stdin-stores-empty-data

**Found by** a tester that is a model, on a build that was not kept. A test on a real node showed it here too.

**How it showed.** `corvid put NAME - <&-` exited 0, and bound the name to empty data for good.

**Cause.** Rust's runtime opens `/dev/null` in place of a closed standard input, and reads one that is open only for writing as empty.

**Fix.** `put` refuses a standard input that is not open for reading, or that is the null device opened both ways. `< /dev/null` still stores empty data.
No other command reads standard input.

**Test.** `standard_input_that_cannot_be_read_is_not_stored_as_empty_data` in crates/corvid/tests/planner/scripts.rs failed before.

**Cost.** Python's `subprocess.DEVNULL` looks the same, and is refused too.

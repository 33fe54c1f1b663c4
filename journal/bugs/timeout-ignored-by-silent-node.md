# `--timeout` did not end a command whose node was silent

**Found by.** A tester that is a model, on real nodes.

**How it showed.** With the node paused, `wait`, `get`, `put --wait` and Python's `wait` ran on after 100
seconds, with a timeout of 5.

**Cause.** The clock was read only between calls, and a call had no limit.

**Fix.** Beside every command, `planner/silence.rs` asks `health` once a second on a connection of its own. That
goes through the node's engine. The command exits 4 after a minute without an answer, or ten seconds once its
`--timeout` is up. Python puts the same limits on each socket operation.

**Options that lost, and where else I looked.** A limit on each call would cut a large `get`, whose `--timeout`
is only for fetching, or a large put's last fsync. reqwest's `read_timeout` runs from the start of a request,
and so would cut uploads. The Rust library has no limit of its own: its caller can drop the future.

**Test.** `scripts::each_command_exits_4_when_its_node_is_paused`, a table of the commands, which takes a
minute. Also one in `test_faults.py`.

**Cost.** A command can overrun its timeout by 11 seconds. One that runs for over a second makes one more call a
second. `wait` no longer sits out a pause of over a minute.

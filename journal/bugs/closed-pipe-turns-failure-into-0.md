# A closed pipe turned a failure into exit 0

**Found by.** A tester that is a model, on real nodes.

**How it showed.** `corvid put --each --wait --timeout 2s | head -1` exited 0 with nothing saved.

**Cause.** `exit::report` took any `BrokenPipe` for success, and commands print before they work out their code.

**Fix.** Reports go through `print::Stdout`, which drops what nobody reads, so the command runs on to its own
code. Notes go through `note!`, since `eprintln!` panics on a closed pipe and gave 101. A dataset's bytes are no
report: `get` exits 1 if they cannot all be written.

**Options that lost, and where else I looked.** Dying of SIGPIPE is honest too, but under `pipefail` makes
`corvid ls | head` a failure. The tools (`sim`, `swarm`, `check-history`, `init` and others) had the same flaw,
and use the same writer.

**Test.** `scripts::each_command_prints_one_value_and_keeps_its_code_when_nobody_reads`, a table of the
commands.

**Cost.** `corvid get NAME | head` exits 1 where it exited 0.

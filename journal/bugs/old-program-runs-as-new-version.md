# old-program-runs-as-new-version

**Found by** a tester that is a model (programs), on real nodes at a728b13.

**How it showed.** A node got the signed file for version 2 and lost power before the program came. It then ran version
1 for version 2 tasks.

**Cause.** A start trusted whatever was installed. The note that the program was old was kept in `fleet.toml`, which the
operator's copy had overwritten.

**Fix.** Where the fleet file has a hash, `programs::lack` compares bytes, at each start and whenever the file changes.
The node keeps its last fleet file and its notes in `fleet.toml.held`, and a start treats the step from that file to the
present one as a running node would. That also covers programs without a hash, a file that is copied while the node is
down, and a kind that is removed and added again with another version.

**Options that lost, and where else I looked.** Writing the note back into `fleet.toml` misses a copy onto a node that
is down. Refusing every other hash would stop fleets that set a node up with a build of its own. So a kind without a
version, which names no bytes, keeps the build that the node has at its very first start, pinned by its hash. A half
copy at that one moment was therefore still trusted for such a kind, until [the exception was
removed](half-copy-at-first-start-runs.md).

**Test.** `a_start_trusts_neither_an_old_program_nor_half_of_the_new` in `crates/corvid/tests/planner/charters.rs`. Also
the unit test in `daemon/src/programs.rs`.

**Cost.** Each start hashes the signed programs. A restart no longer vouches for a replaced program. Other builds of a
kind with a version need an absolute path. A program without a hash that is installed together with its signed file on a
stopped node needs a `touch` after the start.

# half-copied-program-runs

**Found by** a tester that is a model (operator), on real nodes at a728b13.

**How it showed.** A copy of a script broke off after 32 kB. The half ran as version 2, and the whole one, copied later,
never spread.

**Cause.** Any file whose time had changed counted as the new program, and a node spreads programs only at a start.

**Fix.** [Only the signed bytes count as installed](old-program-runs-as-new-version.md), so the node starts again, and
spreads the program, exactly when the right one is there. A file that holds only the start of the signed bytes is
replaced from the ledger.

**Options that lost, and where else I looked.** Overwriting every wrong file from the ledger would destroy a next
version that was copied ahead of its fleet file.

**Test.** `a_start_trusts_neither_an_old_program_nor_half_of_the_new` in `crates/corvid/tests/planner/charters.rs`.

**Cost.** One hash each time that an absent program's file has changed and come to rest.

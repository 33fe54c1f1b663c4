# gather-never-claimed

**Found by** a tester that is a model (planner), on real nodes at a728b13.

**How it showed.** A gather of frames 0 to 9, of which a seal left only 1 to 3, was never claimed after its holder was destroyed,
though both landers had every input that would ever exist.

**Cause.** Claims are looked for only in batches where some task's lead input is present, to keep the chore cheap. A void lead is never
present, so a batch of such gathers was never looked at.

**Fix.** A plan keeps the set of batches with a task that is claimed without its lead. A void lead puts its batch there, and so does
a [stranded](inputs-only-on-slotless-nodes.md) task. The heir of such a gather, and the pack that it is shared with, go by its first
input that is not void.

**Elsewhere.** `is_misplaced` and the announcing of sites still go by the void lead. Both only move a token that lacks its lead, and
a gather with a void lead counts as having it on every node, so its holder asks for the rest.

**Test.** `a_gather_is_claimed_though_its_first_input_is_sealed_out` in crates/sim/tests/sim/claims.rs.

**Cost.** None in messages or on disk.

# rot-undoes-release

What was open here is closed by [births](../decisions/a-put-keeps-its-id.md).

**Found by** a tester that is a model, on real nodes, from a lead in the list of known bugs.

**How it showed.** Twenty datasets were released while a plan still read one. A bit rotted on one keeper. After the plan was cancelled, nineteen stayed on both landers.

**Cause.** The sound items of a rotten pack [go into a new one](rot-deletes-sound-neighbours.md), and a release covers packs by id. It is the cause of [restore-revives-released-data](restore-revives-released-data.md) too.

**What would mend it.** The new pack would name the old one, and count as covered by its releases.

**Attempt.** Released items went into a pack of their own, with a new release of their names for that pack alone. That passed the test below, and broke no other test of the core's nodes. It was not kept: the audit takes a pack for
released only if it was whole before the release, so by its rule each such deletion is a loss. It needs evidence of a pack's former id first.

Leaving out released items would be simpler, but a rover may not drop them without two acknowledgments, and
an item that a task still reads must be kept. The bug costs only room, and a second release frees it.

**Test.** `what_is_moved_out_of_a_rotten_pack_stays_released` in crates/core/tests/nodes/known_issues.rs is expected to fail.

# An order for every second task killed a node at every start

**Found by** a tester that is a model, with [a script](../../tests/bugs/cancel-of-one-band-fills-memory/README).

**Cause.** Tasks are numbered by their lead input, so one band of two is every second task. Each range of an order was a change of its own, with cells of its own: 500 to 1,000 bytes. The order was stored first, and each start gave all of it in one step.

**Fix.** The ranges of a batch make one change, and share their cells. An order that would bring the open plans past 1,000,000 runs is refused before it is stored, unless it adds 2,000 or fewer. A retry of the same tasks adds none.

**Test.** `an_order_for_every_second_task` in crates/core/tests/growth/bytes.rs. The script shows the refusal.

**Cost.** The limit is new. It admits such an order for four sols of 200,000 tasks.

**Left.** The limit is checked where an order is given, so groups that are cut off can each reach it. A start still finishes a begun order in one step.

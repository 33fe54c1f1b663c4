# An upgrade undid a cancel that every node had heard

A tester that is a model found it on real nodes.

**How it showed.** Under 0.4.0 a task was cancelled, retried and cancelled. After the upgrade it ran.

**Cause.** The retry lay in the shard and the cancel in a record of news. They were converted apart, and a converted cancel undid no retry of a task.

**Fix.** A retry of 0.4.0 does not stand beside a cancel of 0.4.0 with a later date. Equal dates prove that the two were given apart, so the retry still wins then.
The rule is applied when a cell is read. Joining the rows before converting them would not have mended stores that 0.5.0 has converted, which still hold both dates. A task that has been accepted since stays so.

**Test.** `old_orders_keep_their_order` in crates/protocol/src/migrate/tasks.rs. Before the fix it asserted the opposite outcome for these orders.

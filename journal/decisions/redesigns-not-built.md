# Three redesigns that are not built

A model's review proposed these to remove whole families of bugs. None was tried on this code. Wrong answers, one run for each task and the costs at real size came first,
and each of the three would have voided the evidence that [the measurements](../../docs/measurements.md) give.

| Design | What it would remove | What it needs first |
| --- | --- | --- |
| One drafter for revisions, redos and editions, which keeps the corrected file | The three made 66 bugs in two releases | Stored plans must keep their ids. The planner's model in `crates/wishes` can now serve as its proof |
| One log of orders for each plan file | Orders that are copied between plans made 36 bugs. [A cancel that is lost behind a revision](../bugs/cancel-lost-behind-revision.md) is another | The drafter, and a change of format |
| Landers and archives take all state | Regions, and plans that are taken when a client asks: about 280 lines in the review's trial | 1,000 nodes must still fit on one machine. Their simulation takes 29 GB as it is. At 504 nodes, the review measured 2% more metadata and memory |

# Cramped rovers pass copy tokens round while their landers are full

**Open.** A developer that is a model [saw it](loops-of-full-nodes.md#seen-and-not-traced) in seed 3002000149, which still shows it. Another staged it in the simulator.

**How it shows.** Four rovers of 300 MB stand in a ring with 300 MB of raw data, and two of them meet a full lander. With no fault and no new data, they take 314 copy tokens in the twelfth hour.
With pins as well, one token's number passed 2,800 in 65 hours. No payload moves, since the rovers have the packs in their caches, and the audit is clean. It costs ledger writes and metadata.
The tokens rest if the rovers have large disks, or if all nodes meet each other.

**Cause, by reading.** Two rules of `duty` in `hauling/keeping.rs` pull against each other. One passes a stuck pack to a rover that is nearer to a lander, whether or not that lander has room.
That uses up the nearer rover's room, and the other, `roomier`, then passes the duty back.

**Likely fix.** Pass no duty to an equal that would then have so little room that it passes one back. It was not tried.

**Test.** `copy_tokens_come_to_rest_on_cramped_rovers_while_the_landers_are_full` is expected to fail.

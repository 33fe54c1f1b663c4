# Jammed rovers resend saved frames for ever

**Found by** a tester that is a model. It is open, and 0.7.0 has it too.

**How it shows.** Two full rovers keep 9 MB of saved frames. Their way out is a third rover with 2 MB of cache, and behind it a full lander. With nothing new, the links carry 24 MB every four hours. No data is harmed.

**Cause, as read.** `breaks_jam` in `hauling/keeping.rs` sends saved packs towards a lander as cache, whether or not that has room. Each drives out the one before.
Its only brake is [a wait of two hours](../decisions/full-nodes.md#cache-that-crosses-a-jam).

**Why it is open.** No fix was built. Each of these can keep full rovers from draining once the lander has room, and they then refuse raw data, which is worse.

| Option, each only argued | What it would break |
| --- | --- |
| Double the wait for each round | After a long jam, the rovers wait as long again |
| Take no such cache beside a full lander | A lander counts as full with a twentieth left, where one that drains to an archive can stay. Rovers further back would not know |
| Send again only once one of the packs has gone on | If the cache holds only another sender's packs, this one never sees that |

A fix needs the landers' room to be told along the row of rovers, as that of [ways onward](../decisions/the-passage.md) is.

**Test.** [The script](../../tests/bugs/jammed-rovers-resend-for-ever/README), which is expected to fail.

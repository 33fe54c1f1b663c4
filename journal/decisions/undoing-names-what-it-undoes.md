# An undoing names what it undoes

## The problem

Of a pin and an unpin, or a cancel and a retry, the later held. Across a cut, "later" was a wall clock's word. So a wrong clock
[deleted pinned data](../bugs/wrong-clock-loses-pin.md) or [cancelled work](../bugs/fast-clock-outranks-later-orders.md). Five rules had grown around that: a second, more careful
clock for unpins, two series of pins, twin pages for unpins, a state "being lifted", and a bound on unpins of unknown names. Four tests of known issues still showed it.

A right clock was not enough either. While a stored fleet of 0.4.0 was being written for the tests, a retry lost to an earlier cancel by chance: both fell in one second.

## The rule

Each order has an id: the start that took it, and a number. An unpin or cancel names the ids that its node has heard of, and ends just those.
A name is pinned while any pin stands. A task is cancelled if a cancel stands and no retry does. A restart, wipe or restore makes a new start, so nothing can name an order that is yet to be given.

## Options

| Question | Chosen | Turned down |
| --- | --- | --- |
| What a page of pins holds | A map from a name to two counters, `given` and `undone`. One start can pin and unpin a name for ever in 14 bytes | A list that only grows, with a bitmap of lifted entries. A script that pins 10,000 names each hour would add 3 MB a day to every ledger, by arithmetic |
| Whether a new pin lifts the known ones | No | They lie on other pages, so the lifting could arrive first and leave the name unpinned |
| Whether cancels have ids too | Yes | With ids for retries alone, "retried after the cancel" and "retried apart from it" look the same, and `status` could not tell of the second |
| What an order for repeats names | For each start, its last opposite order, less what a like order has undone for the same tasks | All that it knows. Twenty pauses, each on a new start, name 39 orders. They would name 400 |
| A cancel of a task that has a result | It marks the task, counts it apart, and `tasks` shows the mark | Leaving it unmarked. If the result were lost, a cancelled plan would run again. And a race gives a marked task anyway |

An earlier attempt was given up because no unpin would cross a cut. That was a wrong guess: an unpin of a known pin does, and that is the usual one.

## What each part gains

| Part | Ends |
| --- | --- |
| Ids for pins | Pins lost to a clock, and released data that came back through a pin which was passed on without its unpin |
| Ids for cancels and retries | Work cancelled by a clock, also for standing plans |
| Counting what changes | A cancel of 10 tasks of which 4 were `local` said 10, and left 4 marks that nothing showed. It now says 6 and 4 |
| A retry of a past repeat needs that repeat | [A retry that was confirmed, and never made](../bugs/late-retry-of-repeat-misjudged.md) |

## Pins among pins of data to come

Unmet pins [took turns](../bugs/pins-of-future-data-starve-fetches.md) in a window of 512 names: up to 10 hours among 10,000. Now a node publishes one bit for each name on each of its pages, so it asks for all at once.
In the test the data comes within 5 minutes, and it had not come within 60. The bits of 10,000 pins take 1.3 kB, where one turn took 6 kB.

The design was that a holder offers a pinned name unasked. But no token says who has a cached copy, so a holder cannot tell a pin that is met, and would send it towards that node for ever.
The cost is that a lander looks up every unmet pin once at a start, and a page's again when its bits change.

## Cost

- An unpin or cancel that is given before its opposite has arrived must be given again. `unpin` exits 3, and `status` counts overridden cancels.
  At first any unpin that changed nothing exited 3. A test that gives each command twice showed the trap: 3 means "try again", so a script that repeats an unpin after a timeout would never end.
  It now exits 3 only if the node has never heard of a pin.
  An unpin that finds one pin, while a second is on its way, cannot warn.
- Each start that pins a name adds an entry for good. A script that pins 100,000 names at every boot adds 1.4 MB each time.
- In a large fleet, every node follows a plan that has an open retry, since it must reach the keepers of the inputs.
- Send order no longer keeps an unpin behind a pin of the same name on another node. Sweeps cover that.

## Deleted

`least_time`, `Series`, the twin pages, "being lifted", `UNHEARD_PINS`, and dated revisions for pins and cancels.

## What is left

Priorities, deadlines and withdrawals' reasons keep their dates, since they delete nothing, and nodes that have not talked have no other way to order them.
The date of a retry still says whether it came in time for a repeat that was never made.

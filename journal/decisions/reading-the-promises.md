# Reading the five promises

The requirements give five promises in a sentence or two each. Taken at their widest, some contradict
each other, and some cannot be checked. This entry records the reading that Corvid builds to, and the
readings that were set aside.

## 1. Saved

> Saved means the output bytes and manifest are fsynced on at least two nodes. A saved item survives
> the loss of any one rover.

Read as true only at the moment of saying it, this would allow both copies to be evicted a minute
later. So it is read as lasting: once any node reports an item saved, two disks hold it from then on.
The exception is unavoidable. A fault takes a copy away, and there is one until some node learns of it
and makes another. A second fault in that gap can lose the item.

Any two nodes will do. Requiring a lander would leave a cut-off team unable to save anything.

## 2. Deleting

> No rover deletes raw data until it holds acknowledgments that at least two other nodes have durably
> stored it.

Two narrower readings were possible: that it binds only the rover that made the data, or only copies
that a rover has agreed to keep. Corvid applies it to every copy, cache included, so there is one
place that deletes and one rule to audit.

The words alone are not enough. Three rovers can each hold acknowledgments from the other two, and all
delete. So acknowledgments are ordered, and only two that outrank the node's own count. See
[copy tokens](copy-tokens.md).

## 3. One accepted result

> A task has at most one accepted result. Duplicate runs are accepted only if their content hash
> matches. A mismatch is refused and flagged.

The easy reading lets each side of a partition accept a result and picks a winner when they meet. Then
"accepted" can be taken back, after a planner has acted on it. Corvid reads it over all nodes and all
time instead.

That collides with the next promise, since two groups that cannot talk cannot both make a final
choice. So there are two words. *Saved* needs any two nodes, and is enough to read a result and build
on it. *Accepted* needs a majority of the plan's witnesses, and is final. "At most one" allows none: a
task whose runs differ may stay flagged and unaccepted. It holds as long as witnesses lose their disks
one at a time. See [votes name runs](votes-name-runs.md).

## 4. Not waiting

> A connected group never waits on absent rovers. A cut-off rover's tokens are reassigned only after
> its locally timed lease plus a drift margin expires.

The second sentence is itself a wait, so the first cannot mean no delay at all. It is read as no
consent: any group can claim, run, save and read with no word from outside, and the only wait is a
lease, which ends by itself. Finality is the one thing that a group without its witnesses waits for.

"Locally timed" could mean by the claimant or by the holder. Corvid takes the stricter: the claim
comes after the end as any holder times it, even one that the claimant has never heard of. Nothing can
stop two separated groups from both claiming an ended lease, so that counts as a duplicate run and not
as a breach. See [leases](leases.md).

## 5. Agreeing

> Once two rovers stay in contact for 60 seconds, they agree on the state of every token both know
> about.

Tokens keep changing during a contact, so two busy nodes may never be equal at one instant. The
reading is that after any 60 seconds of contact, each knows everything that the other knew when those
seconds began, about the run and copy tokens that both knew.

No amount of state crosses a link of unstated speed, so the project states one: 250 kbit/s, which
carries 1.9 MB in that time. On a prototype before the build, five million changed tokens took 0.07 MB
when they changed in lots and 6.5 MB when they changed at random. The promise therefore binds the
scheduler too, which must move tokens in lots. Result hashes and dataset bytes are not token state,
and may take longer.

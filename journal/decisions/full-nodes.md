# A node with no room

## The problem

An 18-minute [history check](history-check.md) ended with 24 tasks that never ran, where the 7-minute one was
clean. Its rovers have 6 MB, and by then the records of 360 plans and the database's log took nearly all of it.
A rover that could not fetch an input kept the task's token. Others claim from a holder that is in touch only
well after the deadline, because such a holder is usually just busy.

The first guess was that only a disk of a few megabytes could get there. Two scripts in the simulator showed
otherwise: a 200 MB rover held 20 tasks for over an hour when an input had 300 MB, and again when the outputs
did. In the second case it ran them over and over, and threw each output away.

The swarm had missed all this in over 100,000 seeds. Its smallest disk is twenty times its largest input, and
it asks only that work is done in the end, which a late claim satisfies.

## Options

These were weighed by argument. Only the last was built.

- **Claim sooner from a holder that is in touch.** It needs no knowledge of the cause, but it waits for the
  lease, which is hours, and it would take work from every busy node.
- **Keep room for the inputs of every token.** A token would then be refused where its data is, and one large
  input would still not fit.
- **The holder gives the token away.** It knows first, and a handoff needs no lease to end.

The two causes need different cures. With no room for outputs nothing can run, so the node offers no slots, and
the usual levelling empties its queue. That is also what it does after three runs in a row that its disk
failed, whatever the reason. An input that does not fit concerns only its own tasks. Those go to the node that
offered the input, or to one with room for it, so two full nodes do not pass them back and forth.

A token without its lead input goes to where that input was made, which may be the node that just sent it away.
So a token follows that rule only in its first four hops, and after that the input is fetched.

## What else the record showed

- **A 6 MB rover had 7 MB of files.** The reserve was not counted, and the log took 2 MB on a disk of any size.
  The reserve now counts, and the log is a fiftieth of a small disk.
- **Rovers fetched and evicted 33,800 copies after the load had ended.** A home asks again for a result that it
  evicted before acceptance. If the task can never be accepted, that goes on for ever, and each copy pushes out
  the next. In the simulator a 200 MB home moved 11 GB an hour that way, and 7 GB an hour while its results only
  lacked votes. Results of the first kind are now let go, and those of the second come back only into free room.
  Keeping out every unaccepted result was set aside: two runs must meet on one node to be compared.

With the first two fixes, the same run left no task undone. Version 0.2.0 beside it had 38 violations of
`finishes`.

## What the records were

A run of 25 minutes then filled the 6 MB disks with records alone, and a home with no room cannot take its
results. The guess was token state, which is not folded in a run that short. Counting a rover's rows after 17
minutes showed 0.2 MB of tokens, and 1.6 MB in 729 releases of one name each. A release lists how many packs of
each start its node had heard of, so that it spares data taken since, and the run had made some hundred starts.

A release now names an earlier one and lists only what has changed, if that is at most a third. Naming only whole
lists keeps a lookup to two maps, where a chain would be smaller still but grow with every release. Listing only the
starts that hold the name was set aside: the releasing node often has no copy, and does not know of other runs.

## Pins

Records that grew evicted pinned copies along with cache, and so did fetched inputs. Pins now go last. A longer
check then showed pins going and coming back every few seconds. The guess was that one pin evicted another. Reading the
code gave a different cause: a result that was turned away had first evicted all it could, pins too, and found only
then that announced results held the rest. Nothing but cache now goes unless that makes the room.

## Raw data that would have fitted

A review found two ways in which a node refused raw data while its disk held copies that it could delete.

A start announces every result again, and an announced result stayed for five seconds. A simulated 200 MB home with
180 MB of them refused a put of 50 MB. The five seconds only had to keep a notice and its result's deletion out of
one step, so a put now waits for nothing else. Making the API wait and try again was set aside: the simulator would not
have tested it.

Cache could take all free room while it arrived, and was not deletable until it had. That refused raw data, and under
`flood` it made a hub offer no room for a repair. Options, of which only the last was built:

- **Abort the fetch.** It alone would refuse nothing. But no driver can be told to stop a fetch, and the simulator's would
  go on writing.
- **Keep a fixed share free of cache.** A pack larger than the rest could then never be relayed.
- **Let cache arrive in half of the free room, or one pack at a time.** Guests are offered room as if it had arrived, while
  it fits in half of the reserve. A put can still be refused if it needs the room of what is arriving.

## A cut that outlasts the silence

What was chosen here has since been [replaced](overdue-keepers.md).

Thirty simulated sols refused 774 raw items at one commit and 930 at a later one. [The first guess](backlog.md) was a team that is
short of links, and work on that did not remove them. A run that was stopped at sol 26 had refused none, which put the refusals in
the last four sols. The contact plan then gave the answer with no simulation: rover 47 is alone for 53.8 hours from sol 26.2, and its instrument
makes 930 items between the 48th hour and the end of that cut. A cut of the scenario to 15 rovers and six sols refused 777, all on that rover.

Room for two days is kept free of guests, but cache may fill it, since cache can be deleted at any time. That stops being true when a
keeper has been silent for 48 hours, and to a rover that is alone every keeper has. A review had noticed as much, and it was left because the
reference's cuts last 30 hours at most. Two of them can meet. Options, of which only the last was built:

- **Do not count time alone as others' silence.** A team that is cut off together would still be stuck, and a node could delete on an
  acknowledgment of any age.
- **Let raw data evict on a silent keeper's acknowledgment.** It refuses least, but weakens promise 2 just where a keeper may really be lost.
- **Keep the two days' room empty.** It costs every rover a quarter of its disk at all times, and lasts only two more days.
- **Delete such cache in the last six hours in which that is allowed,** until there is room for four more days. No rule of deletion changes.
  Deleting all of it would last longer, but when a keeper is really lost, such copies are what the repair uses.

The cut of the scenario then refused none. A review of that first version found that it deleted on silent keepers' word after a start or
a pause, since the set of silent nodes was as old as the last chores. A put could always have done the same in that moment, so the one
place that deletes now reads the clocks itself. It also evicted and fetched one shared input 37 times, and took a copy 272 s after a client
had fetched it. Both kinds are now spared.

## Cache that crosses a jam

The same review found two faults in sending a jam's packs on as cache. All figures are simulated.

A lander was sent such cache exactly when it had no room for guests, and a lander must keep what a rover keeps. One of 400 MB
ended with 390 MB that it could not delete, against 170 MB, and refused its own data. The cache now goes to rovers only.

Where the way out was poor, the last rover evicted one waiting pack for the next, and was sent each again at every chore.
Three 1 GB rovers moved 1.4 GB an hour that way. A sender now waits two hours, and the cache sent across that jam fell from
16.0 to 3.5 GB. Refusing to evict such cache was set aside: two rovers that are full of packs bound opposite ways would jam again.

## Raw data displaces all that can be had again

One history check in six had a rover refuse a put beside a spare copy, and its record was not kept. Thirty-six more runs of that
node, four with the same seed, did not show it again. So the cause is inferred from the code, which had three ways to it. A put could not take
the room of a pack that was arriving, of a copy that a running task had opened, or of a result whose notice had yet to leave. The check counts all
three as free, and a small spare copy beside them stays, since deleting it would not make the room. Each now has a test.

| what held the room | what happens now | what was set aside |
| --- | --- | --- |
| An arriving pack | The fetch is stopped, which drivers can now do. Its entry stays until the driver answers | Dropping it at once: a late answer could be taken for that of the next fetch, and shelve a pack with no bytes |
| A task's input | It is deleted, and the task goes on, since the driver opened it at the start | Stopping the task, which frees nothing more |
| A result about to be announced | The notice is taken back, and the pack is asked for again | Having the daemon take a step first: the simulator would not test it |

The check can still blame a right node. It measures the disk after the refusal, and leaves logs and second runs out of the duty.

## Results that nobody announced

A home asked again for a result that it had evicted before acceptance, and a `deliver` node did not. One of those 36 runs met that. Now every node that
awaits the result asks. One that is not a home compares no runs, so its copy comes back only into free room until the task is accepted.

A maker that delivers to itself is left off the pack's label, so that such results share packs with the rest. Putting it on the label would add an arrival to
the cell of most packs. So it reports only if it evicts the pack too early, and is an addressee from then on.

That left out a maker that loses its disk, and the next 24 runs met one. A node now asks by name for what it delivers to itself, when it hears that an earlier
start's run was accepted and lacks the bytes. The request is not stored, so a crash before the result comes still loses it.

**A first version of the test passed without the fix.** It crashed the rover in the instant of the put, which undid the eviction.

## Reading a plan that is larger than its home

An announced result stays for ten minutes. On a home with 40 MB, `get --plan` therefore got 36 of 100 results of 1 MB in its 40 s. Options, of which only the last was built:

- **End the ten minutes when the result has been read.** It is the simplest, but a second client that follows the feed was promised them.
- **Stream the bytes through from a peer.** It needs no room, but it is a second transfer path, and works only while a link is up.
- **Lend one pack at a time, without announcing it.** No promise changes. The pack crosses the link twice, and a turn holds 12 MB less.

The home fetches a lent pack on its own, from the peer that it had turned away, since that peer would offer it again only at its next chores.
On real processes, one run each:

| | results in 40 s | time for all |
| --- | --: | --: |
| before | 36 | |
| loans | 35 | |
| and the home's own tasks leave the gap too | 100 | 33 s |
| and arriving results count against the gap, and `get` asks again at once after progress | 100 | 5.9 s |

**Wrong guess:** that only arrivals fill a home. Its own tasks did too. One loan at a time costs a round trip a pack, which will be slow on a far link.

## The room for results held up raw data

A home keeps up to half of its disk for results that may never come. With one small lander, raw data then stayed unsaved for the whole `silence`,
and rovers filled until they refused more. Raw data may now take that room on a node of a higher role once it has had one copy for two hours, or its keeper
has no room for guests. The home hands such copies back when a peer has room. Rovers are left out, because that tenant also displaces their inputs.

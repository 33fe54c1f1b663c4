# Release, seal and retire

Each of these is said once, on a node that may be cut off, and cannot be taken back. So the question
for each was what a node may conclude from it without asking anyone. All figures are simulated. The
options marked as rejected were reasoned about, not built.

## Release

**What a prefix covers.** The obvious rule is that a name is released if it matches. Then a rover that
returns after 30 hours with new frames under an old prefix sees them deleted on arrival, and nobody
has looked at them. Listing the names instead fails too: no node has every manifest. But every node
has the copy tokens of the packs around it, and a start numbers its packs in order. So a release
carries one count for each start, and covers only the packs below it.

**Who deletes.** If each node deleted what matches, a keeper that found its copy gone would retract
its token, and a cache holder would repair the "loss". Instead one keeper decides, and writes that in
the pack's tokens as a fact that overrides all others. A returning node learns it in the sync that
comes before any offer.

**Promise 2.** The promise has no exception for released data. If landers dropped a pack while a rover
was still one of its keepers, the rover could never collect two acknowledgments, and would keep it
for ever. So raw data is released only once both keepers are landers or archives, and those two
tokens are frozen into the fact. The cost is that a fleet with one lander frees no raw data.

The audit reads the scenario's `[[release]]` blocks itself. It goes on counting a copy that a lander
deleted from a fully released pack, and never one that a rover deleted from a raw pack. A test releases
data behind the audit's back, and both promises are reported broken.

**Mixed packs.** Repacking the kept items needs a copy on disk, a new pack and a second keeper before
the old one can go. It was left out. With 10 rovers, releasing a sol's raw data left 3 of 15,520
items on the home lander, so for raw data it would buy nothing. Releasing meshes alone left 24,704 of
38,005, because they share packs with other results. That is a miss.

**A wrong guess.** Releases were first acted on in the periodic chores. An idle node does those
rarely: the test on real nodes took two minutes, and a ten-minute scenario ended with the data still
there. News of a release now wakes the node after 5 s.

## Seal

A task's inputs are a template with a fixed count, and readiness is a counter. An input such as
`raw/*` would have needed a second way to index, count and fetch inputs. A range that is too long
with `gather = true` needs only a set of void positions for each gathering task. It also gathers over
*results* of the frames, which is the common case, and which a list of raw names cannot describe.

The list travels in the ledger, compressed, as well as in a dataset. As a dataset alone it would reach
only the nodes that asked, and every holder of a token needs it. Being skipped is token state, so a
run of 900 skipped tasks costs one cell and `status` needs no names.

The first draft listed what was on the node's shelf. But a rover deletes frames once landers have
them, and the seal would have declared those void. A node now remembers the last 10,000 names that it
deleted. For the same reason a node that has only copies refuses to seal.

## Retire

Retiring does not shorten a lease. An operator can be wrong, and promise 4 has no exception. It
removes only the waiting that guards against a cut: 32 hours before a claim, and 48 before a repair.
The holders of a pack retract the lost node's copy token for it. That is safe for anyone to do, since
a retraction can only prevent a deletion.

One rover of four is destroyed at 0.5 h with a task due at 40 h. Word reaches the submitting node at
2 h, through a third node (`cargo test -p corvid-sim --test sim a_retired_rover -- --nocapture`):

| | result final | second copy made |
| --- | --: | --: |
| without `retire` | 32.5 h | 48.6 h |
| with it | 10.1 h, when the lease ends | 2.0 h |

## Forecasts

A forecast's parts carry its revision and part count in their keys, so there is no header that could
arrive alone. The greatest *whole* forecast replaces the others. With "greatest heard of", a publisher
that died after sending one part would have erased the forecast that everyone had.

## Releases under random faults

Ten releases at random times were added to about 115 of the swarm's scenarios. No audit found a
violation. About a quarter accepted fewer tasks. In the six of those that were examined, the plan was
submitted after the release, or on a rover that was cut off until after it. No keeper can know of such
a plan, so `submit` warns when a plan reads under a prefix that its node knows to be released.

## Sealing after a lost disk

A wiped or rolled-back rover sealed only the names that it still knew. A gathering task could then be
accepted without frames that the landers held. This was found by reading, and a simulated wipe and rollback
both give the short list. None of the options below was measured.

| option | why it lost |
| --- | --- |
| Fetch the lost data | Data is asked for by name, and the names are what was lost |
| Refuse for ever after a loss | An instrument's script would always pass `--partial`, and so never be guarded |
| Refuse for three sols after a loss (0.2.0) | A prefix that is filled for longer gets through, and so does a loss that no peer in reach can tell of |
| Wait after every start until all nodes have been heard from | A rolled-back disk looks like any restart, so every seal would wait for absent rovers |

No rule at the sealing node can be complete, since the only trace of a frame may be on a rover that is cut off.
So there are two parts. A node that hears of a forgotten pack says so in the ledger, and the holders answer with
its *roll*: its names, and 8 bytes of each hash. And a holder publishes the roll of any pack that a seal leaves
out, which makes being skipped revocable. At first a revived task could never be skipped again, so a later seal
of its other input left it waiting for ever. Skips and revivals are now counted. Only the code that follows late names
raises the count past 1, because a start applies seals before rolls. An accepted result cannot be taken back, so one that
gathered too little is flagged.

At first it was still served by its bare name, like any accepted result with a flag. The first remedy was to tell the reader, in a
header and a note from `get` (`420f011`), but a script still got the bytes and exit code 0. It is now refused without its
hash (`cce75f9`). `lineage` still answers, since that is how a planner learns what the result lacks.

What is built on it is not refused: the ledger says only that the task is flagged, which is also true of
one that was run again in full, so only a node with its manifest could tell. A withdrawal reaches all of that.

A short result can also split the votes. In a script, two of four witnesses voted for one in a cut, the flag then made the other
two vote for a full one, and neither was accepted. With one such vote, or if the runner knew of the name before it finished, the
full one was. Votes are never reopened, so this is left to `redo`.

## One raw name on two nodes

Copy tokens name packs, so no node sees the names of a distant basin. Options, none measured:

| option | why it lost |
| --- | --- |
| Every name in the ledger | 100,000 entries a sol and basin, on every lander, for good |
| Send all names to one referee | It can be destroyed, and a fleet need have no archive |
| Compare only names that lack their node's name | A camera that names frames its own way pays for every one |

So keepers publish a few *stems* for each maker, and rolls only where two makers' stems overlap. The first rule
for shortening stems counted siblings one level up. Names like `cam7/sol-3/12/left.png` have none, and got a stem
each. It now counts branches at any level. Names with a time and a UUID branch too little at each level, so past
1,000 stems a maker's next ones are cut back to the first joint. Names that are random within a shared folder still cost a roll for
every pack.

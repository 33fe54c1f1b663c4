# What release 0.4.0 fixed, and what that cost

This list stood in the changelog, which now has a summary. It describes 0.4.0, and later releases have replaced some of these rules.

## Confirmed data is kept

- Repair destroys no more than the damage did. A bad bit, a lost log or a passing read error no longer deletes
  sound datasets or keeps a node from starting, nor does the bad inode of a pack or a small file. `fsck` agrees with a start, and reads a read-only store. A full node repairs rot too, and a put
  or a new run mends a copy that the disk cannot read.
- A release spares what is put, pinned or planned later, also across a cut or a restore, and the inputs of a
  standing plan's later repeats. Pins and plans spread at once, also through busy nodes and large fleets, and no release, unpin or cancel overtakes them or a retry. A lost plan no
  longer stops all releases.
- A repeated put stores the same bytes, or fails, and outlives a release across a dying link. For that it needs room for a
  second copy for one round trip. Half an archive is refused, and so is a download that ends early in Python.
- "Saved" has one answer everywhere. It discounts retired keepers and released packs, and covers stowed, accepted
  and drained data.
- Data drains also where landers are joined only by rovers, and a last copy waits at most six hours for a lander. A team that is short of
  links sends first what frees the most room, so its new data can stay unsaved for sols.
- A backlog finishes a pack on the link that began it, so a team that is short of links refuses less raw data.
- Released data that another node has let go of is kept while a plan's definition arrives. Landers that filled up apart let go of released packs of up to about 4% of a disk.
- A file system that is smaller than `storage` no longer refuses puts, transfers or fetches that fit.
- A team that is cut off together makes room for new raw data, on its keepers' earlier acknowledgments. Restarts, stowed cache, pins and abandoned puts no longer
  keep data from moving or being taken.
- A node keeps inodes in reserve for two starts on a file system that has none, and `fsck` reads a store on a full one.
- `get` syncs a file before giving it its name.

## Results are right

- An accepted output is all that the program wrote, and nothing else. A run that met a full disk, or whose program
  changed, is thrown away.
- An old program does not run under a new version though it was out of sight at a start, or the node skipped a fleet file. `init` signs an
  earlier version again only with the program that it had.
- Results are compared, flagged and refused without their bytes, so a release or an eviction hides no mismatch. A
  lander keeps 16 bytes for each result that it deletes and about 70 for each raw item, until every node that is not retired has been in
  touch for four sols. So a dead node that is not retired costs it about 10 MB a sol.
- What rests on a refused, withdrawn or short input is refused on every node, in large fleets too. A skip is undone
  by any proof that the input exists, also another plan's result. Raw data under a flagged task's name is refused everywhere.
- Clashes are found though both results were released, or the fleet has since got its fourth lander. A node takes no
  seal of another's data that it has rescued.
- A withdrawal reaches equal results of other plans, and what was built on them. A gather never runs on no inputs.
- Of two orders, pins or withdrawals the later holds, and an amendment applies whole.

## Nothing freezes or waits for ever

- A large CSV plan, old seals and releases, a late name, many withdrawals, many or often paused standing plans and `lineage` no longer freeze a node. Pins and manifests no
  longer outlast a contact.
- Short contacts finish an exchange of token state that a cut left done on one side only. A restarted or new node syncs in a fleet of over 100,000 plans, given a long enough contact.
- Tasks are claimed though only archives or throttled nodes hold their inputs. A standing plan goes on without the rover that submitted
  it, and a fetch outlasts a restart.
- A small node runs its tasks a few at a time, and deletes no task's input for that task's output. Pins of data to come
  hold up no fetch or input. In a large fleet, a plan reaches the end of a chain of rovers that meet no lander.
- A node notices that a link is gone, also over restarts, so results take another way. A task that failed on a wrong input
  gets its attempts back, and a short gather is flagged, though those runs were released before their verdict.
- A retry waits for no host that is gone or lacks the program. So while a program is on its way, a task can use all its
  attempts on the first node that has it.
- A rover that dies in a foreseen cut is claimed from in time. A task is accepted though its home is lost during a
  change of witnesses, and default limits grow with the learned estimates.
- A cut-off team runs in time what is to be delivered to it. A `verify` task finishes though a run failed, or was released.
- Wall clocks that their neighbours have outvoted mislead no other node. An unpin is dated only as late as its node's neighbours bear out,
  so one under a fast clock spares a later pin. On a node that has met no other since it started, it may spare an earlier, unheard pin too.
- A task that can never finish is `failed` or `cancelled`, what any plan built on it is stuck, and `wait` exits 1. One that
  the fleet will retry by itself, that lacks only room, or that failed on an input that may yet lose, is `waiting`.
- That retry waits for a node that has just gone down, so one bad hour does not fail a sound task. A node can read its
  own duplicate of a result that is delivered to it after a contact that is too short for the accepted bytes.

## Clients and guards

- Exit codes, `--json` and `--timeout` hold as [documented](../../docs/commands.md#in-scripts). `wait` outlasts a restart of its
  node, and `pin` exits 2 only if it pinned nothing.
- An order from the console goes to exactly the tasks that its dialog counted, in the plan that is shown. Amend
  refuses `90m`, a task's page shows only its own result, and flagged raw data raises an alert.
- A retry of a range of repeats lists those that it comes too late for.
- A signed fleet file that is cut short or has rotted is not taken for an unsigned one. `init` also checks an edit of the
  copy in its own folder.
- A task is late by when it was accepted, and not by when its home heard. `nodes` counts records in a disk's use, and the
  report no longer blames links for a destroyed home.
- The next `init` completes an interrupted `--rekey`. A task's processes end with its warden.
- Idle connections cannot stop a node, and a task cannot change the modes of the node's files or escape its memory
  and scratch limits.
- The sandbox opens the paths that Java, Node.js and Python need. A task can therefore see the command lines of
  other processes. Tasks still find their libraries after `ldconfig`.

## What the fixes cost

These are **simulated** sols of 63 nodes, at commit a728b13 and at c7e722f. Each is `corvid sim -j 1` on the scenario of
0.3.0's `corvid gen --regime REGIME --sols 1`, over seeds 41 to 43. No plan names its witnesses, and every audit was
clean. "On time" is a share of what the contacts allow. The CPU time is the simulator's, under loads that differed, so it shows no gain.

| Regime | On time | Repeated work | Metadata | CPU |
| --- | --- | --- | --- | --- |
| `reference` | 96.8% → 96.7% | 0.5% → 3.1% | 227 MB → 228 MB | 91 s → 80 s |
| `lander-lost` | 96.0% → 96.1% | 2.4% → 4.3% | 224 MB → 227 MB | 105 s → 83 s |
| `cut-off-teams` | 97.1% → 89.8% | 1.9% → 2.2% | 216 MB → 215 MB | 84 s → 60 s |

# The limits of the manual

The manual of 0.3.0 promised less than the brief in 73 places. A model went through them against the code at dff532a. Each is one of these:

| Verdict | Meaning |
| --- | --- |
| ended | A fix ended it, and the manual no longer has it. |
| bug | It could be avoided, and is still there. |
| forced | No system could avoid it. [The arguments](#the-arguments) are below, or in the linked file. |
| condition | It says what must hold for a promise, or what a tool covers. |

"Nodes" means that it was tried for this list on real processes, and "code" that the named code was read. "Journal" means that the linked
file was read, and its test was not run again. "Text" means that only the manual was read.

| | The caveat | Verdict | Why | Checked by |
| --- | --- | --- | --- | --- |
| G1 | One loss at a time | condition | It is the brief's "any one rover". | text |
| G2 | Nodes do not lie, and disks honour `fsync` | condition | | text |
| G3 | A returned `put` is on one node | forced | [One disk](#one-disk) | text |
| G4 | A second loss before the repair | forced | [One disk](#one-disk), [silence](#silence) | text |
| G5 | Repair needs room in reach | forced | [Room](#room) | text |
| G6 | A rover is overdue after 30 hours | forced | [Silence](#silence). The brief's cuts last that long. | text |
| G7 | Deleting on the word of a node that lost its disk | forced | [K13](k13-deleting-on-a-lost-copy.md), a known issue | journal |
| G8 | A cut-off rover trusts old acknowledgments | forced | The same. It now holds for [a team](cut-off-team-cannot-evict.md) too. | journal |
| G9 | Rot deletes a whole pack | ended | [The sound datasets are moved out](rot-deletes-sound-neighbours.md). | code: `needs_salvage` |
| G10 | A full rover refuses raw data | forced; bug | [Room](#room). How soon it fills is [K1](k1-second-copies-crowd-out-raw-data.md), a known issue. | journal |
| G11 | Late claims, and work that runs twice | bug; forced | [K17](k17-dead-rover-claimed-too-late.md), a known issue for 6 hours in a small basin. [Silence](#silence) | journal |
| G12 | One random fleet in 14,000 fails | ended | K2 to K5 are fixed. The rate was not measured again. | `corvid swarm` passes the eight seeds |
| G13 | Programs must repeat their bytes | condition | The brief compares hashes. | text |
| G14 | A contact outlasts 11 one-way delays | condition | Fewer round trips are possible. The brief's contacts need only delays under 8 s. | text |
| G15 | A wrong result with no rival is accepted | forced | [One run](#one-run) | text |
| G16 | Split votes | bug | [K9](k9-split-votes.md), a known issue. The task now fails where it hung. | journal |
| G17 | A gather on a short seal stays accepted | forced | [K24](k24-short-seal-after-a-wipe.md), a known issue | journal |
| G18 | Two lost witnesses, or a living one retired | condition; forced | Two losses. [K12](k12-retiring-a-living-witness.md), a known issue | journal |
| G19 | Duplicates go uncompared after a lost home | ended | [K11](k11-uncompared-after-a-lost-home.md), and [no bound of 30 sols](mismatch-unflagged-after-30-sols.md) | nodes |
| G20 | A node that restarts alone needs `--stale` | forced | [Old disks](#old-disks) | nodes |
| G21 | Nodes out of touch can bind one name twice | forced | [News](#news) | text |
| G22 | One file becomes two plans | ended | [K10](k10-one-file-two-plans.md), and 3aeee0b for a fleet that grows | journal |
| G23 | Some clashes of raw names are never found | ended; **bug** | [A release hides none](raw-clash-hidden-by-release.md) with what was put by then. A name that is used again long after it was released can still go unflagged. | nodes; code: `departed.rs` |
| G24 | A minority of the witnesses waits | forced | [K8](k8-acceptance-waits-for-witnesses.md), a known issue | journal |
| G25 | One witness lost, one cut off, and a restart | bug | K8. The home's second seat makes it come sooner than it must. | journal |
| G26 | A lease's end forces no claim | forced | [Silence](#silence) | code: `heirs.rs` |
| G27 | A task waits for room | forced | [Room](#room) | text |
| G28 | A second run waits for another node | forced; bug | [One run](#one-run). That it waits beside idle nodes is [a known issue](claim-waits-for-absent-keeper.md). | journal |
| G29 | Two groups may both claim | forced | [News](#news) | text |
| G30 | A node that was off claims later | forced | [Clocks](#clocks) | text |
| G31 | A clock past its bound claims early | condition | | text |
| G32 | Tokens can come before a large plan | forced | [Bytes](#bytes) | code: `sync/parts.rs` |
| G33 | Plans with two or three witnesses | forced | K8 | journal |
| G34 | Two of the first witnesses destroyed | condition | Two losses. Such a plan is now [refused](retired-witnesses-block-plan.md) once they are retired. | journal |
| G35 | Nothing is accepted while a term changes | forced | [Old disks](#old-disks), K8 | journal |
| G36 | Claims need the lead input, and spare a foreseen cut | ended | [Stranded tasks](inputs-only-on-slotless-nodes.md), and K17 | code: `claims.rs`, `heirs.rs` |
| G37 | A cut-off group claims after 48 hours | **bug** | [Below](#cut-off-team-waits-to-claim) | nodes |
| G38 | A takeover takes hours, or an order | forced; condition | [Silence](#silence). An old plan moves on `takeover`. | code: `homes.rs` |
| G39 | A cut-off team cannot start on a new plan | forced | [News](#news) | text |
| G40 | Agreement needs 250 kbit/s and a short delay | forced | [Bytes](#bytes) | text |
| G41 | It covers what each knew at the start | forced | [Bytes](#bytes). A change in the last instant cannot have crossed. | text |
| G42 | Millions of random changes do not fit | forced | [K6](k6-agreeing-in-60-seconds.md) has the bound. | journal |
| G43 | A chain of rovers drops a plan in a large fleet | **bug** | [Below](#rover-chain-drops-plan) | nodes |
| G44 | Some state grows over a mission | condition | It is a cost, and breaks no promise. | text |
| G45 | A home on an old disk among rovers | **bug** | Rovers forget which run was accepted. It ends at the first lander, archive or witness. | text |
| G46 | Six late agreements in a scaled run | not traced | K6. The window was 0.3 s, and none was late in real time. | journal |
| G47 | 25.3% on time with a deadline of 12 hours | ended | K17. The 1,392 tasks that ran more than twice were not measured again. | journal |
| G48 | Thin links leave raw data unsaved | condition | It is a measurement of links that carry too little. | text |
| G49 | The measurements are of an earlier commit | condition | Their page says which. | text |
| G50 | A release deletes the last copies | condition | That is its purpose. | text |
| G51 | An unheard plan holds no data back | ended; forced | [K14](k14-unheard-plan.md): ended where a copy is left, and else a known issue | journal |
| G52 | One lander frees no raw data, and packs go whole | forced; condition | By promise 2 the rover may not delete. Whole packs cost only room. | text |
| G53 | The outlook can be too hopeful | condition | It is an estimate. | text |
| G54 | Cancels and orders race, and `wait` can hang | forced; **bug** | [News](#news). [Behind another plan](#wait-hangs-behind-other-plan) it hangs needlessly. | nodes |
| G55 | No catalogue, and marks need the plans between | forced | [News](#news). Every node now [gets every plan](far-nodes-serve-work-on-withdrawn.md). | code: `scope.rs`, `taint.rs` |
| G56 | The feed repeats or misses events | forced | [Old disks](#old-disks), [room](#room). A gap is now [always told](feed-loses-events-in-restart.md). | journal |
| G57 | What damage can cost | ended; forced | [A lost log is noticed](lost-log-frees-sound-items.md), and the half minute is half a second. The rest is [one disk](#one-disk). | journal |
| G58 | What the scrub skips | **bug**; condition | [It reads the page cache](#scrub-reads-the-cache). Open and partial packs are checked when they are sent or completed. | code: `scrub.rs` |
| G59 | Two copies of the authority both add a node | condition | Sign in one folder. | text |
| G60 | An upgrade makes two groups | condition | It is the cost of a new wire version. | text |
| G61 | Fleet changes restart tasks, and revocations travel | condition; forced | [News](#news) | text |
| G62 | The API is plain HTTP, with no limit on connections | ended; condition | [Strangers are limited](k23-idle-connections.md). It listens on loopback. | journal |
| G63 | The console's address holds the credential | condition | | text |
| G64 | A rehearsal's ports have no authentication | condition | They need a private network. | journal |
| G65 | The sandbox is no boundary | ended; **bug** | [Modes are safe](k23-tasks-change-modes.md), but not where the node may make no namespace. | journal |
| G66 | Limits lag, and descendants outlive a warden | ended; **bug** | [A keeper ends them](k23-descendants-outlive-warden.md), unless both are killed at once. The lag is a condition. | code: `keeper.rs` |
| G67 | Process pools need a namespace | condition | | text |
| G68 | What `run` takes on trust | condition | It limits the evidence, and no promise. So do the next five. | text |
| G69 | Rival leases, and sampled contacts | condition | A claim waits for every lease that its node knows. | code: `Clocks::overdue` |
| G70 | What the history check cannot see | condition | | text |
| G71 | What the swarm excuses | condition | | text |
| G72 | Evidence is not synced | condition | | text |
| G73 | Real runs are scaled | condition | | text |

## The contradictions

The same manual contradicted itself in 20 places. These needed more than a change of words:

- A fleet of three, four or five real nodes accepts a result after its home is killed. One of two does not. The manual had the rule only for six witnesses.
- Without a release, a differing run is flagged though the home is destroyed. So that caveat now names released results alone.

## The arguments

### One disk

What is on one disk goes with that disk. A `put` that waited for a second node would never return on a rover that is alone, and its data
would be no safer. Likewise, two copies do not outlast two losses.

### Silence

A dead node and one that is cut off send the same messages: none. Whatever a node does after a given silence, it does in both cases.
If it acts before the longest cut has passed, it copies, repeats or takes over for nodes that are alive. If it waits, it is late for the dead.
The thresholds are choices, but every choice has one of these costs. In a fleet of two, a node cannot even tell which of them is away.

### Room

Disks are finite, and promise 2 forbids deleting what has too few copies. So a group that takes in more than its links carry away must
refuse something in the end, and cannot make a copy or an output for which it has no room.

### One run

A scheduler knows a program only by its outputs, so a single wrong one looks like a right one. Only a second run can tell, which doubles
the work. It must be on another node to catch a faulty node, so it waits until its inputs reach one.

### Old disks

A node that starts on an old copy of its disk is in a state that it really was in once. Nothing on it shows what came later, be that a
withdrawal, a vote or an event. So it must ask a peer, or say that it may be out of date. `--stale` is the second way.

### News

Nothing crosses a cut. A group that may not wait must therefore act without knowing what the other side has put, claimed, submitted,
cancelled or revoked. Nor can it know that data which has not come never will. A clash can only be found afterwards.

### Clocks

The clock that nobody can set stops when the power is off, and the wall clock may have been stepped. A node that counted the gap by the wall
clock could claim before a lease has ended. So it counts none of it until a peer tells it more.

### Bytes

A contact carries at most its rate times its length, and nothing sooner than its delay. So promise 5 needs some least rate. A plan's definition
can exceed a contact, and tokens that waited for it would miss their 60 seconds.

## The bugs

No fix had been tried when these were listed. The first six showed twice on real nodes, and did not show with the trigger left out.

### raw-clash-hidden-by-release

This has since been [fixed](raw-clash-hidden-by-release.md).

### mismatch-unflagged-after-lost-home

This has since been [fixed](k11-uncompared-after-a-lost-home.md).

### mismatch-unflagged-after-30-sols

This has since been [fixed](mismatch-unflagged-after-30-sols.md).

### cut-off-team-waits-to-claim

[It has since been fixed](cut-off-team-waits-to-claim.md).

A team of three has every input of a task, is its witnesses, and is to be delivered its result. The holder is dead, and its lease has ended.
The task is due in 6 hours. It runs after 1.4 hours if the team is in touch with the fleet, and after 48.2 if it is cut off.

A group that takes itself to be the absent one makes no timely claims (`is_connected` in `prices/standing.rs`). That saves duplicates where only
the home wants the result. It could claim at the last moment what is wanted within the group.

### rover-chain-drops-plan

A task's frame is on the last of six rovers that form a chain from a lander, with all links up. With 128 nodes in the fleet file, it is accepted
in 0.2 hours. With 129, it still waits after 24, and the last three rovers have not taken the plan.

A rover takes tokens only if it or a neighbour holds one (`Scope::covers`), and `Interest::serve` does nothing on a rover. One that has met no
lander could take its peers' plans.

### wait-hangs-behind-other-plan

[It has since been fixed](wait-hangs-behind-other-plan.md).

A task reads the output of a failed task of another plan. `why` says that it is stuck, but `wait` goes on waiting. Within one plan it exits 1.
`stuck_tasks` starts only from its own plan's failures, where `stuck_behind` follows inputs into other plans.

### scrub-reads-the-cache

This was found by reading, and not shown. The scrub reads through the page cache, so it misses rot under a pack that is cached, and its own
reads keep a small store cached. The copy goes on counting as one of two. [It now drops each pack from the cache first](scrub-reads-the-cache.md).

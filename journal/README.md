# The journal

The journal says why Corvid is as it is, with the options that lost and the guesses that were wrong. A page is true of the code
at the time of its writing, and [the manual](../README.md#the-manual) of today's. Start with
[the main job](decisions/main-job.md), [leases](decisions/leases.md), [copy tokens](decisions/copy-tokens.md),
[anti-entropy](decisions/anti-entropy.md), [acceptance](decisions/acceptance-by-terms.md), [prices](decisions/prices.md),
[sweeps](decisions/sweeps.md) and [letters](decisions/letters.md).

`tools/journal_index.py` writes this index of the [decisions](#decisions), [runs](#runs) and [bugs](#bugs).

## Decisions

Each page has a problem, the options, and the reason for the choice. A `.patch` beside a page is a design that lost.

- [A backlog flows to room](decisions/a-backlog-flows-to-room.md)
- [A backlog is sifted, not listed](decisions/a-backlog-is-sifted.md)
- [A base closes a task only once two nodes know its run](decisions/two-nodes-know-the-run.md)
- [A bound with slots and link volumes](decisions/roofline.md)
- [A dialled link with delay and real loss](decisions/lossy-dialled-links.md)
- [A hold is announced before anything that could overtake it](decisions/holds-are-announced.md)
- [A hub's cost](decisions/a-hubs-cost.md)
- [A large input is laid out once](decisions/kept-inputs.md)
- [A lost page of the book is copied back](decisions/pages-are-copied-back.md)
- [A model of the planners' last files and orders](decisions/a-model-of-the-planners-wishes.md)
- [A node with no room](decisions/full-nodes.md)
- [A node without its disk runs on a spare store, and brings it along](decisions/a-spare-store.md)
- [A program is what somebody vouched for](decisions/programs-are-vouched-for.md)
- [A put keeps its id](decisions/a-put-keeps-its-id.md)
- [A put reads its file twice](decisions/put-reads-twice.md)
- [A put that finds the file system full makes room, and tries again](decisions/puts-at-the-brim.md)
- [A release covers exactly what was heard of](decisions/exact-releases.md)
- [A repair goes before a first save](decisions/repair-before-a-first-save.md)
- [A repeated put renews its pack](decisions/renewing-a-put.md)
- [A retirement is not a loss](decisions/a-retirement-is-not-a-loss.md)
- [A rover stows](decisions/a-rover-stows.md)
- [A seal waits for evidence](decisions/seals-wait-for-evidence.md)
- [A short manual](decisions/a-short-manual.md)
- [A stand-in for `/tmp`](decisions/a-stand-in-for-tmp.md)
- [A team's runway](decisions/a-teams-runway.md)
- [A third copy counts by its holder's own word](decisions/a-holders-own-word.md)
- [A time on every dataset](decisions/a-time-on-every-dataset.md)
- [Accelerators: counted like memory, and opened in the sandbox](decisions/devices.md)
- [Acceptance by terms](decisions/acceptance-by-terms.md)
- [Adding keys to plans](decisions/plan-keys.md)
- [An idle node](decisions/an-idle-node.md)
- [An index that checks itself](decisions/an-index-that-checks-itself.md)
- [An undoing names what it undoes](decisions/undoing-names-what-it-undoes.md)
- [Answering planners without holding up the node](decisions/planner-queries.md)
- [Anti-entropy: agreeing on millions of tokens in one contact](decisions/anti-entropy.md)
- [Auditing real processes](decisions/real-process-audit.md)
- [Authors and read-only credentials](decisions/two-teams-on-one-fleet.md)
- [Ballast in the swarm](decisions/ballast-in-the-swarm.md)
- [Bulk is paced, so that tokens overtake it](decisions/bulk-is-paced.md)
- [Bundles: a program with its dependencies](decisions/bundles.md)
- [Bystanders hear of a flood in batches](decisions/bystanders.md)
- [Changing the fleet while it is partitioned](decisions/changing-the-fleet.md)
- [Checking the promises from outside](decisions/history-check.md)
- [Choosing a plan's witnesses](decisions/choosing-witnesses.md)
- [CI runs side by side](decisions/ci-side-by-side.md)
- [CI runs the scripts that nothing else guards](decisions/which-scripts-ci-runs.md)
- [Collapsing old state](decisions/collapse.md)
- [Compiling a bundle's Python](decisions/compiling-bundles.md)
- [Confirming an unsure run](decisions/confirming-unsure-runs.md)
- [Copy tokens](decisions/copy-tokens.md)
- [Costs of plans that grew faster than the job](decisions/costs-of-plans-that-grew.md)
- [Data at rest gets a third copy, as cache](decisions/third-copies.md)
- [Data that no task reads](decisions/data-that-no-task-reads.md)
- [Driving the core without waiting for the disk](decisions/driver.md)
- [Editions: a gather's result from what has come](decisions/editions.md)
- [Escrow of the right to accept](decisions/escrow-of-acceptance.md)
- [Every fact goes to every node](decisions/every-fact-to-every-node.md)
- [Every script runs twice](decisions/every-script-runs-twice.md)
- [Every wait on something outside the node has an end](decisions/waits-on-the-outside.md)
- [Failure is voted on](decisions/failure-is-voted-on.md)
- [Filing finished work, and flying the year](decisions/filing.md)
- [Finding a node that computes wrongly](decisions/checks.md)
- [Four excuses of the checks: two go, and two stay](decisions/excuses-that-stay.md)
- [Gates: work and priority that depend on a finding](decisions/gates.md)
- [Half-arrived packs give way to released data](decisions/half-arrived-packs.md)
- [Inputs take turns on a small node](decisions/inputs-take-turns-on-a-small-node.md)
- [Large bundles](decisions/large-bundles.md)
- [Layers in the core, and guards on what cannot be taken back](decisions/layers-and-guards.md)
- [Learning runtimes and output sizes](decisions/learned-estimates.md)
- [Leases without a shared clock](decisions/leases.md)
- [Letters on real nodes](decisions/letters-on-real-nodes.md)
- [Level cost beside nodes that nobody retires](decisions/a-year-beside-the-dead.md)
- [Links without a round trip carry letters](decisions/letters.md)
- [Listing what is lost, and counting an order before it is given](decisions/listing-what-is-lost.md)
- [Making the simulator fast](decisions/simulator-speed.md)
- [Moving packs: forecast or history, spare copies, and pack size](decisions/routing.md)
- [Moving whole chains](decisions/whole-chains.md)
- [Names with two sources, and what is built on them](decisions/names-with-two-sources.md)
- [One file across a rollout](decisions/one-file-across-a-rollout.md)
- [One judge for a try, and lessons that outlast a shutdown](decisions/one-judge-for-a-try.md)
- [One ladder makes room](decisions/one-ladder.md)
- [One passage for data that must cross a full node](decisions/the-passage.md)
- [One table of shards, and one migration](decisions/one-migration.md)
- [One trace says how a result stands](decisions/how-a-result-stands.md)
- [One word for one thing](decisions/one-word-for-one-thing.md)
- [Other kinds on a running node, and versions side by side](decisions/kinds-without-a-restart.md)
- [Overtaking, and not waiting for a chosen peer](decisions/overtaking.md)
- [Passes over large items go in steps](decisions/passes-over-large-items.md)
- [Passing urgency task by task](decisions/urgency-by-task.md)
- [Pausing a run](decisions/pausing-a-run.md)
- [Payload, and urgent results](decisions/payload-and-urgent-results.md)
- [Planning from Earth: one-way contacts, relays and a named home](decisions/planning-from-earth.md)
- [Plans stay templates](decisions/templates.md)
- [Processor time that grew with the backlog](decisions/cpu-and-backlog.md)
- [Raw speed: where the time went](decisions/raw-speed.md)
- [Reading and steering plans that react](decisions/reading-plans-that-react.md)
- [Reading the five promises](decisions/reading-the-promises.md)
- [Rehearsing with real programs and files](decisions/rehearsing-real-programs.md)
- [Release, seal and retire](decisions/release-seal-retire.md)
- [Released data waits for two sweeps, or for a need of its room](decisions/sweeps.md)
- [Repeated work, and what a storm leaves behind](decisions/repeats-and-storms.md)
- [Repeats follow the revisions and redos of their inputs](decisions/repeats-follow-their-inputs.md)
- [Revisions: a corrected file runs only what it changes](decisions/revisions.md)
- [Runs that end without a result](decisions/runs-without-a-result.md)
- [Runs write to memory](decisions/runs-write-to-memory.md)
- [Sandboxing tasks, and what a spawn costs](decisions/sandbox-and-spawn.md)
- [Saying that raw data is lost](decisions/saying-that-raw-data-is-lost.md)
- [Saying which tasks, names and hours a planner means](decisions/planners-selections.md)
- [Scheduling by prices](decisions/prices.md)
- [Several outputs: each is an ordinary task](decisions/several-outputs.md)
- [Sharing work while the way home is open](decisions/open-ways.md)
- [Showing a faulty node, and ordering by it](decisions/showing-a-faulty-node.md)
- [Sleep and energy](decisions/sleep-and-energy.md)
- [Slips that leave a plan valid](decisions/slips-in-plans.md)
- [Split votes on two plans of one file wait for the witnesses](decisions/rivals-wait-for-witnesses.md)
- [Splitting the node](decisions/splitting-the-node.md)
- [Standing plans](decisions/standing-plans.md)
- [Starting on an old store](decisions/starting-on-an-old-store.md)
- [Stems for data that does not drain](decisions/stems-for-undrained-data.md)
- [Steps of the node's thread](decisions/steps-of-the-nodes-thread.md)
- [Stores that keep pace](decisions/stores-that-keep-pace.md)
- [Stowing: a lander's memory over many sols](decisions/stowing.md)
- [Submitting ahead](decisions/submitting-ahead.md)
- [Taking over as a plan's home](decisions/taking-over.md)
- [Tasks with many inputs, and where a task runs](decisions/wide-tasks-and-placing.md)
- [Tasks' needs, and pre-emption](decisions/needs-and-preemption.md)
- [The book of names](decisions/book-of-names.md)
- [The checks are as strict as those of 0.6.0 again](decisions/checks-as-strict-as-0.6.0.md)
- [The console](decisions/console.md)
- [The kernel reports signals](decisions/the-kernel-reports-signals.md)
- [The machine that a task sees](decisions/a-tasks-machine.md)
- [The main job, and the shape that it forced](decisions/main-job.md)
- [The memory of plans](decisions/the-memory-of-plans.md)
- [The node is a stack of layers](decisions/layers-of-the-node.md)
- [The outlook](decisions/outlook.md)
- [The paths that a task is given](decisions/the-outputs-name.md)
- [The real API in the simulator](decisions/the-api-in-the-simulator.md)
- [The references for commands and calls are generated](decisions/generated-references.md)
- [The rounds of a repeat are one class](decisions/rounds-are-one-class.md)
- [The simulator and the swarm](decisions/swarm.md)
- [The slowest urgent maps](decisions/the-slowest-urgent-maps.md)
- [The state machine is four crates](decisions/four-crates.md)
- [The status of a revised plan](decisions/status-of-a-revised-plan.md)
- [The swarm draws every command, and judges deletions from its own record](decisions/swarm-sees-deletions.md)
- [Three carriers, and the emulator's datagrams](decisions/letters-carriers.md)
- [Three redesigns that are not built](decisions/redesigns-not-built.md)
- [Tiny tasks](decisions/tiny-tasks.md)
- [Transport, discovery and link rates](decisions/transport.md)
- [Urgent work beside bulk](decisions/urgent-work.md)
- [Votes name runs, not hashes](decisions/votes-name-runs.md)
- [What a check cannot see](decisions/what-a-check-cannot-see.md)
- [What a large item costs the processor](decisions/what-a-large-item-costs.md)
- [What a repeat is meant to read](decisions/what-a-repeat-is-meant-to-read.md)
- [What a run costs](decisions/what-a-run-costs.md)
- [What a second run cannot catch, and what one run cannot see](decisions/what-a-second-run-cannot-catch.md)
- [What a short team sends](decisions/what-a-short-team-sends.md)
- [What a slot is worth to the rest of the fleet](decisions/scarcity.md)
- [What a small item wears](decisions/what-a-small-item-wears.md)
- [What can be had again makes way for a frame](decisions/results-make-way-for-frames.md)
- [What stowing costs the processor](decisions/what-stowing-costs.md)
- [What the API answers, and what it declines to](decisions/api-answers.md)
- [What the outlook could know, and did not say](decisions/outlook-hindrances.md)
- [What the protocol costs, and how close that is to the floor](decisions/protocol-cost.md)
- [What the release archive holds](decisions/the-release-archive.md)
- [What to keep on a full disk](decisions/cache.md)
- [What was announced stays readable](decisions/announced-results-stay-readable.md)
- [When a keeper is away](decisions/overdue-keepers.md)
- [When the last tasks of a plan are held up](decisions/stragglers.md)
- [When to claim](decisions/when-to-claim.md)
- [Where a second run is made, and what it costs](decisions/where-a-second-run-is-made.md)
- [Where a tiny task's slot goes](decisions/a-tiny-tasks-slot.md)
- [Where bytes live](decisions/store.md)
- [Which bytes cross which link](decisions/hauling.md)
- [Which names a node asks for](decisions/windows.md)
- [Which open rows are limits, and which are bugs](decisions/limits-and-bugs.md)
- [Which packs a backlog sends first](decisions/backlog.md)
- [Which results are in doubt, and who flags them](decisions/doubts.md)
- [Which store a node runs on](decisions/which-store-a-node-runs-on.md)
- [Which version of an input a repeat reads](decisions/which-input-is-the-latest.md)
- [Who runs what: pushing work, pulling it, and how far to trust a rover](decisions/sharing.md)
- [Who sent the signal](decisions/who-sent-the-signal.md)
- [Who votes on one rover's urgent plan](decisions/urgent-plans-of-one-rover.md)
- [Who waits when a team is cut off, and what a plan says once its witnesses are gone](decisions/who-waits-for-a-team.md)
- [Whose letter is it, and which key reads it?](decisions/letters-envelope-and-keys.md)
- [Work across relays, late work, and the rest of cut-off teams](decisions/relays-and-late-work.md)
- [Work that cannot finish](decisions/work-that-cannot-finish.md)

## Runs

These are measurements and checks, with their methods.

- [A newcomer's pipeline, and a second look at devices](runs/a-newcomers-pipeline.md)
- [A thousand nodes on fifty machines](runs/fifty-machines.md)
- [A thousand processes on one machine](runs/thousand-processes.md)
- [A thousand processes that all have every fact](runs/thousand-processes-of-0.8.0.md)
- [An independent record under faults, and an upgrade from 0.4.0](runs/an-independent-record.md)
- [Checks after the redesigns of deletion, names, failure, runs and witnesses](runs/checks-after-the-redesigns.md)
- [Checks that changed after 0.6.0](runs/checks-since-0.6.0.md)
- [Checks that were weakened for 0.8.0, and restored](runs/checks-changed-for-0.8.0.md)
- [Costs at real size](runs/costs-at-real-size.md)
- [Every script, after the work on the known losses](runs/every-script-after-the-known-losses.md)
- [Flying the year](runs/flying-the-year.md)
- [Leads that were ruled out](runs/leads-ruled-out.md)
- [New seeds before the last fixes of the checks](runs/seeds-before-the-last-fixes.md)
- [New seeds of 0.8.0](runs/seeds-of-0.8.0.md)
- [Old against new](runs/old-against-new.md)
- [Past runs at scale](runs/past-runs-at-scale.md)
- [Past runs for speed](runs/past-runs-for-speed.md)
- [Past runs of the main job](runs/past-runs-of-the-main-job.md)
- [Reading the code against what it relies on](runs/checking-the-documents.md)
- [Scripts whose set-up changed for 0.6.0](runs/changed-set-ups-of-0.6.0.md)
- [The figures of the ladder](runs/figures-of-the-ladder.md)
- [The first fixes for 0.8.0](runs/first-fixes-for-0.8.0.md)
- [The fixes at the limits for 0.8.0](runs/fixes-at-the-limits-for-0.8.0.md)
- [The main job after the fixes of the known losses](runs/the-main-job-after-the-known-losses.md)
- [The main job of 0.6.0 on real processes](runs/real-processes-of-0.6.0.md)
- [The record and an upgrade, on the code of 0.7.0](runs/record-of-0.7.0.md)
- [The record, repeated on the fixes of 0.6.0](runs/record-of-0.6.0.md)
- [The targets of 0.5.0, met and missed](runs/targets-of-0.5.0.md)
- [The targets of 0.7.0](runs/targets-of-0.7.0.md)
- [Timed against 0.6.0](runs/timed-against-0.6.0.md)
- [Timed against 0.7.0](runs/timed-against-0.7.0.md)
- [What 0.5.0 deleted, and what it added](runs/mechanisms-of-0.5.0.md)
- [What delay a link can bear](runs/long-delays.md)
- [What release 0.4.0 fixed, and what that cost](runs/what-0.4.0-fixed.md)
- [What the fixes of 0.6.0 cost](runs/costs-of-0.6.0.md)
- [Where the payload goes](runs/where-the-payload-goes.md)
- [Where the time goes in 0.8.0](runs/where-the-time-goes-in-0.8.0.md)
- [Where the time goes](runs/where-the-time-goes.md)
- [Where urgent results for Earth lose their time](runs/urgent-results-for-earth.md)

## Bugs

Each page has what was seen, and its cause. [The known issues](../docs/known-issues.md) list those that are still open.

- ["Every known pack is on two nodes" while results were lost](bugs/open-pack-gives-all-clear.md)
- ["Only one copy" counted more datasets than it listed (W4)](bugs/w4-only-one-copy-count.md)
- [`--json` dropped warnings](bugs/json-drops-warnings-of-wait-and-try.md)
- [`--json` printed two values, half a value or none](bugs/json-output-not-one-value.md)
- [`--latest` served a redo that was built on a replaced result](bugs/outdated-redo-passes-for-latest.md)
- [`--rekey` revoked the wrong key](bugs/rekey-revokes-wrong-key.md)
- [`--timeout` did not end a command whose node was silent](bugs/timeout-ignored-by-silent-node.md)
- [`amend` could apply its deadline and not its priority](bugs/amend-half-applied.md)
- [`cancel --dry-run` of a revised plan counted no task](bugs/dry-run-misses-revision.md)
- [`edition` said that a gather had its full result, which no plain read gave](bugs/edition-calls-unconfirmed-run-full.md)
- [`fsck` passed a damaged list of sent packs](bugs/fsck-passes-damaged-sent-list.md)
- [`fsck` refused a store on a read-only file system](bugs/fsck-refuses-read-only-store.md)
- [`fsck` took a lost database for a wrong path](bugs/fsck-calls-lost-database-bad-input.md)
- [`fsck` took a plain power cut for damage](bugs/fsck-calls-power-cut-damage.md)
- [`get --best` hid a withdrawal](bugs/best-hides-withdrawal.md)
- [`get --best` refused a sound edition](bugs/best-refuses-sound-edition.md)
- [`get --follow --latest` could end just as a revision arrived](bugs/follow-ends-as-revision-arrives.md)
- [`get --follow` gave up on a result that was arriving](bugs/follow-gives-up-on-arriving-result.md)
- [`get --follow` left out the doubts of earlier passes](bugs/follow-undercounts-doubts.md)
- [`get --follow` waited for ever for a released result](bugs/follow-never-ends-after-release.md)
- [`get --force` merged names that differ in case](bugs/get-force-merges-names-by-case.md)
- [`get --force` merges two results if one has a hard link](bugs/get-force-merges-linked-result.md)
- [`get --hash` did not fetch](bugs/get-by-hash-never-fetches.md)
- [`get --latest --prefix` missed an outdated folder result](bugs/latest-prefix-misses-old-folder.md)
- [`get --latest` missed a folder result of a middle version](bugs/latest-misses-folder-between-outputs.md)
- [`get --latest` refused a task that names an old version, if it was written like a redo](bugs/namesake-is-refused-as-outdated.md)
- [`get --latest` told a planner to delete their own file](bugs/latest-blames-planners-file.md)
- [`get --plan --priority` was refused for a large plan](bugs/get-plan-priority-refused-when-large.md)
- [`get --plan` called a plan that was on its way bad input](bugs/get-of-a-plan-on-its-way.md)
- [`get --plan` deleted a planner's folder](bugs/get-deletes-folder-that-gather-equals.md)
- [`get --plan` exited 0 with the node's own run](bugs/get-plan-settles-for-delivered-run.md)
- [`get --plan` exited 2 when every task was skipped](bugs/get-plan-fails-when-all-skipped.md)
- [`get --plan` wrote another plan's result](bugs/get-plan-writes-twins-result.md)
- [`get` waited for a result that the feed had announced](bugs/get-refuses-result-after-its-event.md)
- [`heard` left out the time for which all were off](bugs/heard-leaves-out-time-off.md)
- [`init` checked no change that was made in the signed file itself](bugs/init-in-place-skips-role-check.md)
- [`init` could sign a torn bundle](bugs/init-signs-torn-bundle.md)
- [`init` signed another bundle for unchanged files, whose parts no node had](bugs/first-init-stops-python-bundles.md)
- [`init` signed folders of a bundle that never existed together](bugs/bundle-torn-between-folders.md)
- [`init` undid an interrupted rekey or retirement](bugs/cut-rekey-keeps-old-key.md)
- [`ln`, `mv`, `rm` and `sed -i` of an input failed](bugs/inputs-cannot-be-moved.md)
- [`ls --unsaved` left out accepted results](bugs/unsaved-omits-accepted-results.md)
- [`nodes` left records out of a disk's use (K22)](bugs/k22-disk-use-leaves-out-records.md)
- [`put --each` said `saved` of refused files](bugs/put-each-says-saved-with-nothing-stored.md)
- [`put --wait` said "saved" of a released copy](bugs/put-wait-saved-on-released-copy.md)
- [`put --wait` waited for ever for data that had drained](bugs/put-wait-misses-drained-data.md)
- [`retire` takes a node for lost while its letters still come](bugs/retire-ignores-letters.md)
- [`status` behind a chain of plans was quadratic](bugs/status-of-chained-plans-is-quadratic.md)
- [`status` of nine million stuck tasks killed the node](bugs/status-of-stuck-plan-fills-memory.md)
- [`tar x` fails in a task on a node that runs as root](bugs/tar-fails-under-root.md)
- [`tasks` called an empty result full](bugs/tasks-call-empty-result-full.md)
- [`try` made an input that the fleet leaves empty](bugs/try-remakes-empty-input.md)
- [`try` took an input that it had not waited for as empty](bugs/try-takes-saved-input-for-absent.md)
- [`usage` counted copies as datasets](bugs/usage-counts-copies-as-datasets.md)
- [`verify` tasks that had one result, and failed elsewhere, were run without end](bugs/unverified-result-excuses-failures.md)
- [`wait --latest` ended while a revision was on its way](bugs/wait-latest-ends-at-revision.md)
- [`wait` missed an input that was lost between two runs](bugs/wait-misses-input-lost-between-runs.md)
- [`wait` never ended for a gather of a repeat that was cancelled before it was made](bugs/wait-behind-unmade-repeat.md)
- [`where` left a result unmarked on a node that lacks it](bugs/where-hides-withdrawal.md)
- [`why` listed pins on retired nodes](bugs/why-lists-retired-pins.md)
- [`{bundle}` was a link, which `find` does not follow](bugs/bundle-path-is-a-link.md)
- [`{inputs}` inside a word stayed as text](bugs/inputs-inside-word-not-expanded.md)
- [`{output}` in a kind's environment gave an empty accepted result](bugs/output-in-environment-empties-result.md)
- [A 64-bit seed in hexadecimal reached its program rounded](bugs/hex-seed-becomes-a-fraction.md)
- [A `distrust` flagged older outputs that are sent on request](bugs/distrust-flags-older-on-request.md)
- [A `distrust` sent a task's token to a dead host](bugs/distrust-sends-token-to-dead-host.md)
- [A `readable` mount that hangs holds a slot past the time limit](bugs/hung-readable-holds-slot.md)
- [A backup from before the upgrade made a seal short](bugs/pre-upgrade-backup-seals-short.md)
- [A bad first sector of the database stopped every start](bugs/bad-first-sector-stops-node.md)
- [A bad inode of the log stopped every start](bugs/bad-log-inode-stops-node.md)
- [A bad sector under `FORMAT` or `commits` stopped a node](bugs/bad-sector-under-format-stops-node.md)
- [A bad sector under a large input cut a sure run](bugs/bad-sector-cuts-large-input.md)
- [A bad sector under a last copy blocked its task and a repeated put for good](bugs/bad-sector-blocks-rerun-and-put.md)
- [A bare comma before `notes` cut a cell](bugs/comma-before-notes-cuts-cell.md)
- [A blocked fetch left new frames unsaved](bugs/blocked-fetch-leaves-frames-unsaved.md)
- [A bundle that root copied with its owner](bugs/bundle-copied-with-its-owner.md)
- [A bundle turned off the vouch for a kind's installed files](bugs/bundle-skips-vouching.md)
- [A bundle's files seem to lie on another device than its folders](bugs/bundle-files-on-another-device.md)
- [A bundle's inode numbers did not fit 32 bits, or a float](bugs/bundle-inodes-are-too-wide.md)
- [A bundle's new version waits for a vouch that the node does not ask for](bugs/bundle-waits-for-unasked-vouch.md)
- [A bundle's parts go to nodes that have the bundle](bugs/bundle-parts-drain.md)
- [A bystander's old fleet file let one node outvote its whole run](bugs/old-fleet-file-lets-one-node-outvote.md)
- [A cancel for the losing id of a file missed the winner's revision](bugs/rivals-cancel-misses-revised-task.md)
- [A cancel missed the successor of an accepted task](bugs/cancel-misses-rerun-of-accepted.md)
- [A cancel that crossed a revision was lost](bugs/cancel-lost-to-upstream-revision.md)
- [A cancel was lost when its repeat was made again twice](bugs/twice-remade-repeat-loses-cancel.md)
- [A cancel was lost while a revision was on its way](bugs/cancel-lost-behind-revision.md)
- [A checkpoint could keep what a rotted program had made](bugs/checkpoint-keeps-rot.md)
- [A checkpoint kept the listing that made its try void](bugs/resume-keeps-spoilt-listing.md)
- [A checkpoint outlasted an update of the settings that its task reads](bugs/etc-update-mixes-checkpoint.md)
- [A checkpoint outlived an update of the system](bugs/system-update-mixes-checkpoint.md)
- [A chmod of both folders makes the next seal wait for every node](bugs/chmod-makes-seal-wait.md)
- [A clash went unflagged where only rovers link a large fleet's landers](bugs/clash-across-rovers-in-a-large-fleet.md)
- [A clock that was sols ahead put off a revised repeat](bugs/doubted-clock-dates-revision.md)
- [A clock that was sols ahead ran a revised repeat early](bugs/doubted-clock-runs-revised-repeat-early.md)
- [A closed `/tmp` cut both runs](bugs/closed-tmp-cuts-both-runs.md)
- [A closed pipe turned a failure into exit 0](bugs/closed-pipe-turns-failure-into-0.md)
- [A contact stopped after 2,048 packs](bugs/contact-stops-after-2048-packs.md)
- [A convoy's seats stalled the majority of its team](bugs/convoy-seats-stall-the-majority.md)
- [A copied program turned off the vouch for a kind's installed files](bugs/copied-program-skips-vouching.md)
- [A copy into a folder above a readable one threw away every run](bugs/copy-beside-readable-stops-tasks.md)
- [A copy of an input hid a listing of the working folder](bugs/copy-hides-listing.md)
- [A copy that pauses](bugs/a-copy-that-pauses.md)
- [A copy under an input's path was the input itself](bugs/mirrored-path-empties-input.md)
- [A copy with a bad inode still counted as saved](bugs/bad-inode-still-counts-as-saved.md)
- [A corrected clock ended the wait of a seal](bugs/reset-clock-seals-short.md)
- [A corrected repeat does not follow a redo of its input (partly fixed)](bugs/revised-repeat-misses-redo.md)
- [A corrected repeat that had begun missed a redo, unmarked](bugs/begun-correction-misses-redo.md)
- [A correction of 0.7.0 that names a redo stayed outdated for good (partly fixed)](bugs/upgraded-named-redo-stays-outdated.md)
- [A correction of a repeat was lost when that was made again several times](bugs/remade-repeat-loses-correction.md)
- [A correction that had waited for sols missed a redo, with no mark](bugs/long-waiting-correction-misses-redo.md)
- [A covered store that did not fit beside the keys stayed hidden](bugs/small-root-leaves-store-covered.md)
- [A covered store with a rotten `FORMAT` was forgotten](bugs/rotten-format-hides-covered-store.md)
- [A CSV plan split a name at a vertical bar](bugs/csv-bar-splits-input.md)
- [A cut archive was taken, and a whole one was not found in place](bugs/tar-trees-misjudged.md)
- [A cut copy of the fleet file stopped a node at its next start](bugs/cut-copy-of-fleet-file-stops-node.md)
- [A cut file or cell can equal a whole one](bugs/whole-or-cut.md)
- [A cut-off rover said that a sound plan could not finish](bugs/stale-terms-end-wait.md)
- [A cut-off team accepted nothing if one of its rovers was off as the cut began](bugs/rover-off-costs-team-its-votes.md)
- [A cut-off team accepts nothing if a rover had been away for hours (open)](bugs/known-absent-rover-costs-team-votes.md)
- [A cut-off team does not accept some of its own plans](bugs/team-waits-for-some-of-its-plans.md)
- [A cut-off team that had lost a rover accepted nothing after a restart](bugs/retired-mate-seats-outsider.md)
- [A dead disk behind an automount kept a node down for 16 minutes](bugs/automount-keeps-node-down.md)
- [A delivered result could not be read once a duplicate was accepted](bugs/delivered-result-unreadable-after-duplicate.md)
- [A delivered result could not be read](bugs/delivered-event-not-readable.md)
- [A delivered result on a flagged input is never announced](bugs/unconfirmed-result-unreadable-on-its-node.md)
- [A delivery to 950 rovers froze its lander](bugs/delivery-to-many-freezes-node.md)
- [A destroyed witness that wrote letters delays the next term by a sol](bugs/dead-writer-delays-a-term.md)
- [A detour between two landers carried no tokens](bugs/detour-carries-no-tokens.md)
- [A disk that came back read-only kept its rover down](bugs/failed-disk-ends-spare-store.md)
- [A disk that was mounted after the start lost what the node then confirmed](bugs/late-mount-loses-confirmed-puts.md)
- [A displaced input was not fetched again before a cut](bugs/displaced-input-not-fetched-before-cut.md)
- [A disputed task read `failed`, and ran again](bugs/disagreement-reads-failed-and-runs-again.md)
- [A dot in `{output}` dropped files](bugs/dot-in-output-path-drops-files.md)
- [A dropped result passed for part of the plan](bugs/latest-leaves-dropped-result.md)
- [A dry run for a standing plan promises an order that is then refused](bugs/standing-dry-run-promises-refused-order.md)
- [A failed `fallocate` cut both runs](bugs/failed-fallocate-confirmed.md)
- [A failed try resumed from its checkpoint, and its short output was accepted](bugs/interruptible-run-resumes-after-failure.md)
- [A failed try was resumed from its own checkpoint, and accepted](bugs/failed-run-resumes-and-is-accepted.md)
- [A far rover made a second plan of a file whose plan it listed](bugs/far-rover-doubles-known-plan.md)
- [A far rover sealed a folder of results, and their readers were skipped](bugs/far-seal-skips-readers-of-results.md)
- [A far rover was taken for gone](bugs/far-rover-taken-for-gone.md)
- [A feed event was not marked if only an equal twin was withdrawn](bugs/feed-misses-withdrawn-twin.md)
- [A few seconds of read errors at a start erased a sound store](bugs/read-errors-at-start-erase-store.md)
- [A few wide gathers filled their node's memory, at every start](bugs/wide-gathers-fill-nodes-memory.md)
- [A file that could not be opened counted as a copy](bugs/denied-file-counts-as-copy.md)
- [A file that only dropped a task was refused](bugs/known-drop-crossing-revision-refused.md)
- [A finished plan's outlook put late tasks in the wrong priority (W5)](bugs/w5-late-count-spread-evenly.md)
- [A fleet file that was copied by hand was never synced](bugs/copied-fleet-file-never-synced.md)
- [A fleet file that was copied to one node reached all](bugs/copy-to-one-node-reaches-all.md)
- [A fleet of over 128 nodes missed a clash with stranded data](bugs/large-fleet-misses-stranded-clash.md)
- [A fleet of three nodes missed a name that was put twice](bugs/three-nodes-miss-stranded-clash.md)
- [A folder in a closed `/tmp` cut both runs](bugs/closed-tmp-subfolder-cuts-both-runs.md)
- [A folder in a large input of over 4,096 files could not be renamed](bugs/crowded-input-cannot-be-renamed.md)
- [A follower went on with a revoked credential](bugs/follow-outlives-its-credential.md)
- [A fork sent coming repeats back to a corrected redo](bugs/fork-sends-repeats-to-wrong-redo.md)
- [A full `/tmp` cut both runs](bugs/full-tmp-cuts-both-runs.md)
- [A full archive blocked repairs through its relay](bugs/full-archive-blocks-repair-by-relay.md)
- [A full disk kept sent packs off the list](bugs/full-disk-seals-short.md)
- [A full host fetched inputs for ever, and ran nothing](bugs/inputs-drive-each-other-out.md)
- [A full rover had two empty landers delete pinned data](bugs/full-rover-deletes-landers-copies.md)
- [A full rover refuses a repeat whose pack has a released item](bugs/released-neighbour-refuses-repeat.md)
- [A further copy went to every rover in turn](bugs/further-copy-goes-to-every-rover.md)
- [A gate rounded large whole numbers](bugs/gate-rounds-large-whole-numbers.md)
- [A gate takes two spellings of one large float for two numbers](bugs/gate-takes-one-float-for-two.md)
- [A gather got no edition without the input of its priority](bugs/sealed-out-priority-stops-editions.md)
- [A gather that was known to be short was accepted](bugs/known-short-gather-accepted.md)
- [A gather that was revised away from its home lost its edition](bugs/revision-elsewhere-loses-edition.md)
- [A gather with a finding was accepted as empty, and not skipped](bugs/gather-with-finding-not-skipped.md)
- [A gather's folder deleted the results that it gathered](bugs/follow-deletes-written-results.md)
- [A gather's known mismatch was not flagged](bugs/gather-hides-known-mismatch.md)
- [A group that has a plan without its tokens runs cancelled tasks](bugs/presumed-tokens-run-cancelled-tasks.md)
- [A half-heard plan blocks the acceptance of another of its name (partly fixed)](bugs/unread-namesake-blocks-acceptance.md)
- [A held opening failed a sound program](bugs/held-opening-fails-sound-program.md)
- [A home that forgot its takeover never announced its stowed results](bugs/rolled-back-heir-announces-nothing-stowed.md)
- [A home without slots gives its tokens to a node that is cut off](bugs/idle-home-gives-tokens-to-absent.md)
- [A keeper that restarted deleted first what had just been held](bugs/restart-forgets-end-of-hold.md)
- [A kill during a suspension went unseen](bugs/kill-during-suspension-unseen.md)
- [A kill during the move of a covered store made the node merge it into itself](bugs/cut-move-merges-store-into-itself.md)
- [A kill during the upgrade made a later seal short](bugs/killed-upgrade-seals-short.md)
- [A kill late in the move of a covered store stopped every start](bugs/cut-move-leaves-no-store.md)
- [A kill lost all of a pack's spooled pieces](bugs/kill-loses-spooled-pieces.md)
- [A lander deleted pinned data for transfers that had yet to come](bugs/room-for-transfers-that-never-come.md)
- [A lander of the same basin kept third copies from going to another](bugs/basin-rule-blocks-third-copy.md)
- [A lander that became a relay kept what it had stowed](bugs/new-relay-keeps-stowed-data.md)
- [A lander that was met once is no way up](bugs/lapsed-links-are-no-way-up.md)
- [A lander with pins turned frames away, and kept its third copies](bugs/pins-keep-third-copies-from-going.md)
- [A large checkpoint was unpacked into memory](bugs/resume-unpacks-checkpoint-into-memory.md)
- [A large fleet's counts of losses passed for whole](bugs/large-fleet-counts-only-near-losses.md)
- [A large plan stopped a node's letters for good](bugs/large-plans-stop-letters-for-good.md)
- [A large put crawled on a file system full of small released packs](bugs/large-put-crawls-on-full-file-system.md)
- [A large put held up tokens](bugs/large-put-holds-up-tokens.md)
- [A large redo froze the home of a standing plan](bugs/redo-freezes-home-of-repeats.md)
- [A large redo that was given on both sides of an upgrade was accepted twice](bugs/large-redo-accepted-twice-in-upgrade.md)
- [A last copy waited 29 hours for a lander (K13)](bugs/k13-a-last-copy-waited-for-a-lander.md)
- [A late check missed a killed step](bugs/late-check-misses-killed-step.md)
- [A late input sent a skipped gather back to wait for a finding that cannot come](bugs/late-frame-revives-gated-gather.md)
- [A late retry was misjudged on a node that knew no later repeat](bugs/late-retry-of-repeat-misjudged.md)
- [A later mount was not read-only for tasks](bugs/later-mount-not-read-only.md)
- [A later revision swapped a version that a corrected file names, if another of its inputs was given the same tag](bugs/corrected-file-loses-named-version.md)
- [A lease on a far rover's clock began again](bugs/far-lease-clock-unheard.md)
- [A lease on a forgotten clock revived a dead node](bugs/dead-node-heard-just-now.md)
- [A letter from a disk that is lost reads as saved](bugs/saved-by-a-letter-from-a-lost-disk.md)
- [A letter made a new disk look like a stranger's](bugs/spool-makes-new-disk-foreign.md)
- [A letter that is copied out of order is refused before it is whole](bugs/holey-letter-refused-at-once.md)
- [A library with two resolutions lost its coarse bands](bugs/classify-drops-coarse-bands.md)
- [A limit on processes that was set above a running node went unseen](bugs/slice-limit-cuts-accepted-run.md)
- [A limit that the node inherited cut a run](bugs/inherited-limit-cuts-sure-run.md)
- [A link in a followed folder ended the follower](bugs/follow-exits-2-after-storing.md)
- [A link in an outbox made the node overwrite another file](bugs/outbox-draft-follows-link.md)
- [A linked input counted toward the output limit](bugs/linked-input-counts-as-output.md)
- [A list in an input hid unread data](bugs/wait-misses-unread-behind-list.md)
- [A log that was cut short freed sound datasets](bugs/lost-log-frees-sound-items.md)
- [A lone home that was only ever up briefly made no repeats](bugs/briefly-up-home-makes-no-repeats.md)
- [A lone home waited again after one short contact](bugs/lone-home-waits-after-one-contact.md)
- [A lone home waited for holders that could not know of its plan](bugs/cut-off-home-waits-for-absent-holders.md)
- [A lone lander calls released raw data reclaimable, and keeps it](bugs/lone-lander-keeps-reclaimable-data.md)
- [A long manifest left a pass idle](bugs/long-manifest-idles-pass.md)
- [A long name that did not start in UTF-8 could not be packed](bugs/long-foreign-name-fails-folder.md)
- [A losing rival's task stayed saved](bugs/outvoted-task-stays-saved.md)
- [A lost plan stopped every release](bugs/lost-plan-blocks-all-releases.md)
- [A lost run counted as too large, on the word of an estimate](bugs/lost-run-counts-as-too-large.md)
- [A lost third copy still counted](bugs/wiped-third-copy-still-counts.md)
- [A mail folder that is moved away is not made again](bugs/moved-outbox-never-made-again.md)
- [A mark revived an outdated acknowledgment](bugs/mark-revives-outdated-acknowledgment.md)
- [A marked result never reached its new home](bugs/marked-result-never-reaches-home.md)
- [A mate's result took a rover's two days](bugs/mates-result-takes-two-days.md)
- [A merge deleted the packs whose rows it could not read](bugs/merge-deletes-pack-with-rotten-row.md)
- [A merge forgot what the spare store was asked to fetch](bugs/merge-drops-fetch-requests.md)
- [A merge left out a rotten put without a word](bugs/merge-drops-rotten-put-unlogged.md)
- [A merge that lacked inodes was never tried again](bugs/freed-inodes-never-end-leftover.md)
- [A mount that dropped for a moment made a rover delete sound frames](bugs/remount-deletes-unsaved-data.md)
- [A nearly full archive never gets a large dataset that it asks for](bugs/full-archive-never-fetches.md)
- [A node acknowledged bytes that it wrote to a deleted file](bugs/acks-into-deleted-file.md)
- [A node acted on a fleet file before it had kept its copy](bugs/flaky-held-fleet-file.md)
- [A node died when its Btrfs filled](bugs/full-btrfs-kills-node.md)
- [A node left a disk that was mounted all along](bugs/bound-folder-taken-for-disk.md)
- [A node moved its store off a new disk](bugs/store-moved-off-new-disk.md)
- [A node never reads the letters that its agent took while it was down](bugs/agent-holds-letters-node-never-reads.md)
- [A node of the browser tests never started](bugs/browser-tests-lose-their-ports.md)
- [A node on a full file system did not start again](bugs/log-outgrows-reserve.md)
- [A node on a full file system writes no letters](bugs/full-disk-stops-letters.md)
- [A node runs a bundle whose files have lost their execute bits](bugs/bundle-modes-not-checked.md)
- [A node served a result that was built on a withdrawn one, while it lacked the plan](bugs/unread-plan-serves-withdrawn.md)
- [A node served a result that was built on a withdrawn task of a plan that it lacked](bugs/unread-upstream-plan-serves-withdrawn.md)
- [A node served a revision's copy of a withdrawn task whose plan it lacked](bugs/unread-plan-serves-withdrawn-copy.md)
- [A node that had deleted a large dataset never started after damage](bugs/repair-fails-after-any-deletion.md)
- [A node that was full at a rekey read the old key's letters after a restart](bugs/full-disk-forgets-rekey.md)
- [A node that was moved to another machine abstained for good](bugs/moved-node-abstains-for-good.md)
- [A node under the unit confirmed puts on a bare mount point](bugs/unit-hides-bare-mount-point.md)
- [A node whose data disk dropped out made a new store on the bare mount point](bugs/dropped-disk-loses-confirmed-puts.md)
- [A node's folder changes after the node has ended](bugs/folder-changes-after-stop.md)
- [A note that began with "# " dropped its row](bugs/csv-quoted-note-drops-row.md)
- [A pack larger than a file system's free room never displaced released data](bugs/large-pack-never-lands-over-released.md)
- [A pack that came by letter freed no inodes](bugs/letter-frees-no-inodes.md)
- [A pack that comes both ways takes twice its room](bugs/pack-that-comes-both-ways-fills-disk.md)
- [A pack that needs two passes never arrives if its sender restarts between them](bugs/letters-restart-resends-from-zero.md)
- [A pack that was closed on a full disk never got its backup](bugs/full-disk-drops-backup-for-good.md)
- [A pack that was posted on a dead route waited behind all others on a live one](bugs/dead-route-demotes-urgent-pack.md)
- [A pass and a contact undid each other](bugs/pass-and-contact-undo-each-other.md)
- [A passing read error deleted the only copy](bugs/read-error-deletes-only-copy.md)
- [A path joined to `{output}` emptied the result](bugs/joined-output-path-empties-result.md)
- [A path that is joined to the working folder leads nowhere](bugs/link-in-working-folder.md)
- [A pause passed for contact](bugs/pause-passes-for-contact.md)
- [A pause used up a suspendable task's time limit](bugs/pause-uses-up-time-limit.md)
- [A peer said that a halted run was running](bugs/halted-run-reads-as-running.md)
- [A pin on a retired node was confirmed, and held nothing](bugs/pin-on-retired-node-holds-nothing.md)
- [A pin that survives only in a letter stopped no sweep](bugs/hold-only-in-a-letter.md)
- [A pin was not met, and a result not delivered, over two hops by letter](bugs/pin-unmet-over-two-hops.md)
- [A pinned last copy was evicted](bugs/pinned-last-copy-evicted.md)
- [A pinned repeat undid a release](bugs/pinned-repeat-undoes-release.md)
- [A plan came without its tokens](bugs/plan-without-tokens.md)
- [A plan that named two retired witnesses was taken, and never accepted](bugs/retired-witnesses-block-plan.md)
- [A plan's `args` were dropped in silence if its kind took none](bugs/args-dropped-for-kind-without-them.md)
- [A planet's coordinates spoilt the hazard map](bugs/map-coordinates-spoil-hazard-map.md)
- [A power cut during `get` left empty files at their names](bugs/power-cut-empties-fetched-files.md)
- [A power cut soon after a restore in place that keeps no times can lose what was restored, though a put has confirmed it since](bugs/power-cut-after-restore-without-times.md)
- [A power cut soon after a restore lost what the node had confirmed](bugs/power-cut-after-restore-loses-all.md)
- [A power cut undid a restore over the old files](bugs/power-cut-after-restore-in-place.md)
- [A program on a mount that hangs stops the whole node](bugs/hung-program-mount-stops-node.md)
- [A program that joins paths can see the node's link](bugs/joining-program-sees-link.md)
- [A program that lists a bundle's folder gets another order on each node](bugs/bundle-lists-differ-between-nodes.md)
- [A program that prints loses its input's name by a cut at the first dot](bugs/printing-program-cut-at-dot.md)
- [A program that removed its working folder hid a join](bugs/removed-tmpdir-hides-join.md)
- [A program that walked its own folder `proc` got paths with dots](bugs/folder-named-proc-gets-dots.md)
- [A put after a release that its node has not heard of](bugs/put-after-unheard-release.md)
- [A put after a restore was deleted with an old standby](bugs/restored-standby-loses-new-put.md)
- [A put bound a file that was open behind a FUSE share](bugs/put-binds-open-file-on-fuse-share.md)
- [A put from a pipe deleted pinned data for bytes that never came](bugs/piped-put-deletes-pinned-data.md)
- [A put over HTTP/1.0 stored no bytes, and a name that is not UTF-8 became another](bugs/put-over-http-1-0-stores-nothing.md)
- [A put that found no inode deleted pinned copies in vain](bugs/refused-put-without-inodes-deletes-pins.md)
- [A put that the disk had no room for was neither served nor sent](bugs/full-disk-hides-spare-put.md)
- [A put took a rounded file time for a rest](bugs/put-trusts-coarse-file-times.md)
- [A put was refused beside stowed cache](bugs/put-refused-beside-stowed-cache.md)
- [A put was thrown away in favour of a rotten copy](bugs/put-discarded-for-rotten-copy.md)
- [A put watched a share through the kernel's cache](bugs/put-trusts-cached-attributes-on-share.md)
- [A put whose copy rotted was called saved on a released one](bugs/rotten-put-saved-on-released-copy.md)
- [A read error in an old plan's records aborted the process](bugs/read-error-of-filed-plan-aborts-node.md)
- [A readable folder that held the store could not be listed](bugs/readable-beside-store-lists-nothing.md)
- [A readable folder that was away for a moment gave a short result](bugs/readable-gap-cuts-accepted-run.md)
- [A rebuilt lander gave its room away before its repair](bugs/rebuilt-lander-fills-before-repair.md)
- [A redo brought back arguments that a revision had corrected](bugs/redo-undoes-revision.md)
- [A redo hid why a repeat's task had failed](bugs/redo-hides-why-repeat-failed.md)
- [A redo let a failed task of a repeat be accepted](bugs/redo-revives-failed-repeat.md)
- [A redo of a plan that had not begun ran at once](bugs/redo-drops-start.md)
- [A redo read a replaced result of an earlier redo](bugs/redo-reads-replaced-redo.md)
- [A redo was refused once the plan's named home was retired](bugs/redo-refused-for-retired-home.md)
- [A refused fleet file revoked its keys only after a restart](bugs/refused-file-revokes-nothing.md)
- [A refused fleet file was used after a restart](bugs/refused-fleet-file-runs-after-restart.md)
- [A relay stowed what it was to carry to the landers](bugs/relay-stows-and-stays-full.md)
- [A relay waited for a retired lander to take its packs](bugs/retired-lander-keeps-relay-awake.md)
- [A release deleted the inputs of a standing plan's later repeats](bugs/release-ignores-later-repeats.md)
- [A release deleted the redo that a later repeat was to read](bugs/release-deletes-redo-of-later-repeat.md)
- [A release deletes the inputs of a plan that the keepers have not heard of (K14)](bugs/k14-unheard-plan.md)
- [A release froze the landers beside standing plans](bugs/standing-plans-freeze-release.md)
- [A release froze the landers once a standing plan had often been paused](bugs/paused-standing-plan-freezes-release.md)
- [A release missed distant data that was saved only on rovers](bugs/release-misses-data-on-far-rovers.md)
- [A release of finished sols killed a node at every start](bugs/release-of-finished-sols-fills-memory.md)
- [A release with `?dry_run=true` deleted the data](bugs/unknown-parameter-still-releases.md)
- [A released name was forgotten with the last lander's disk](bugs/known-last-lander-forgets-name.md)
- [A repair freed a sound dataset whose file had a deleted pack's number](bugs/repair-frees-reused-file.md)
- [A repair onto rovers paused after each lot](bugs/repair-onto-rovers-pauses.md)
- [A repaired lander saved nothing for 48 hours](bugs/repaired-lander-saves-nothing.md)
- [A repaired node was blamed for its old results](bugs/repaired-node-blamed-for-withdrawn-results.md)
- [A repeat that was made again forgot who had cancelled it](bugs/remade-repeat-forgets-who-ordered.md)
- [A repeat that was made again lost its editions](bugs/remade-repeat-hides-its-edition.md)
- [A repeat that was made again twice was accepted twice](bugs/twice-remade-repeat-accepted-twice.md)
- [A repeated `put -` bound the name to no bytes](bugs/repeated-put-of-stdin-stores-nothing.md)
- [A repeated put stayed unsaved for long after a stall](bugs/standby-waits-without-a-limit.md)
- [A repeated put was deleted though it was pinned](bugs/repeated-put-deleted-despite-pin.md)
- [A replaced `readable` folder looked empty to a run](bugs/replaced-readable-folder-empties-run.md)
- [A replaced file in `/etc` cost every run, though none opened it](bugs/etc-file-stops-long-tasks.md)
- [A replaced result looked final, and a replaced task looked ready for a retry](bugs/replaced-task-looks-final.md)
- [A restart beside a cut transfer deleted all released data](bugs/restart-beside-cut-transfer-deletes-all.md)
- [A restart forgets who needs a late input](bugs/restart-forgets-late-input.md)
- [A restart hid a wipe, and a posted pin came too late](bugs/restart-after-wipe-drops-posted-pin.md)
- [A restart let `retire` hit a node whose letter had just come](bugs/restart-lets-retire-hit-live-node.md)
- [A restart let a revoked key in](bugs/restart-readmits-revoked-key.md)
- [A restart put a running plan aside for one that had waited](bugs/restart-puts-running-plan-aside.md)
- [A restart sent repeated puts again](bugs/restart-sends-repeated-put-again.md)
- [A restarted follower filled its rover with old frames](bugs/restarted-follower-crowds-out-new-frames.md)
- [A restore forgets a loss from before the upgrade, so a seal is short](bugs/restore-forgets-old-loss-seals-short.md)
- [A restore just after a kill](bugs/a-restore-just-after-a-kill.md)
- [A restore left a rotten file as it was](bugs/restore-keeps-rotten-file.md)
- [A restore of the whole folder went unnoticed](bugs/restored-keys-seal-short.md)
- [A restore revives released data](bugs/restore-revives-released-data.md)
- [A restored backup counted a hollow pack as a copy](bugs/live-backup-keeps-hollow-copy.md)
- [A restored checkpoint confirmed its own run](bugs/restored-checkpoint-confirms-itself.md)
- [A restored folder made a second plan of one file](bugs/restored-folder-two-plans.md)
- [A restored store with one file that could not be opened did not start](bugs/restored-store-with-denied-file-stops.md)
- [A result that a check has contradicted has no mark, if no node can be blamed (open)](bugs/contradicted-but-unmarked.md)
- [A resumed download kept damaged bytes](bugs/resumed-download-keeps-rot.md)
- [A resumed pack blocked the next contact](bugs/resumed-pack-blocks-next-contact.md)
- [A retry for one id of a file revived the other](bugs/retry-of-one-rival-revives-the-other.md)
- [A retry that crossed a revision of 0.5.0 ran replaced tasks](bugs/upgrade-retry-runs-replaced-task.md)
- [A retry that crossed a revision ran the replaced tasks, and no cancel stopped them](bugs/dropped-task-cannot-be-cancelled.md)
- [A retry waited for a node that would never run it](bugs/retry-waits-for-node-that-never-runs-it.md)
- [A retry was confirmed for repeats that are never made](bugs/retry-of-past-repeats.md)
- [A retry was lost to the failure of an earlier one](bugs/second-retry-is-lost.md)
- [A revised plan read "all accepted" while it was overdue](bugs/revised-plan-reads-all-accepted.md)
- [A revised reader of a gather got no editions](bugs/revised-reader-gets-no-edition.md)
- [A revision after a release froze its node](bugs/revision-after-release-freezes-node.md)
- [A revision cost another plan its edition](bugs/revision-takes-other-plans-edition.md)
- [A revision gave its tasks to a home that was down](bugs/revision-waits-for-absent-home.md)
- [A revision had a held result of its own plan deleted](bugs/revision-drops-own-held-input.md)
- [A revision has a held result deleted](bugs/revision-drops-held-input.md)
- [A revision ignored a new start](bugs/revision-ignores-new-start.md)
- [A revision ignored a tag that was added to an input, or taken from it](bugs/revision-ignores-added-or-removed-tag.md)
- [A revision kept a withdrawn result that a cancel had come too late for](bugs/revision-keeps-withdrawn-cancelled.md)
- [A revision made a follower overwrite a planner's edit](bugs/revision-makes-follow-overwrite-edits.md)
- [A revision missed a reader that was submitted long before its input](bugs/revision-misses-old-reader.md)
- [A revision moved the edition of another plan](bugs/revision-moves-followers-edition.md)
- [A revision of another input cleared a correction's mark](bugs/upstream-revision-clears-outdated-mark.md)
- [A revision of another plan ran a cancelled task](bugs/revision-revives-cancelled-skipped-task.md)
- [A revision of another plan ran a dropped task again](bugs/upstream-revision-revives-dropped.md)
- [A revision of another plan settled a fork against its correction](bugs/upstream-revision-drops-correction.md)
- [A revision of the plan that lost counted only in part](bugs/losing-rival-loses-revision.md)
- [A revision on a rover replaced accepted results by tasks that could never run](bugs/revision-elsewhere-strands-accepted.md)
- [A revision postponed another plan's gather](bugs/revision-postpones-other-plans-gather.md)
- [A revision ran accepted tasks again for a changed `most` of their priority](bugs/priority-bounds-rerun-accepted.md)
- [A revision replaced an accepted result by a task that could not run](bugs/remade-input-strands-accepted-reader.md)
- [A revision replaced an unchanged task that names a version, if another task read that input by its plain name](bugs/unchanged-file-replaces-named-reader.md)
- [A revision swapped a version that a planner had named](bugs/revision-swaps-named-version.md)
- [A revision that dropped every second task killed a node](bugs/revision-of-one-band-fills-memory.md)
- [A revision that made a deleted input again also replaced that plan's accepted results of it, even by tasks that could not run](bugs/own-remade-input-strands-accepted.md)
- [A root node called a kind ready whose folder its tasks could not read](bugs/closed-readable-folder-empties-run.md)
- [A rotten large pack was sent for ever](bugs/rotten-large-pack-sent-for-ever.md)
- [A rover full of released cache refused raw data](bugs/marked-cache-refuses-raw-data.md)
- [A rover had its tokens, but not their shared input](bugs/shared-input-comes-late.md)
- [A rover on its spare store let pinned data be deleted](bugs/late-disk-loses-pinned-data.md)
- [A rover that had been off revived a dead node](bugs/waking-rover-revives-dead-node.md)
- [A rover that linked two basins carried no plans](bugs/linking-rover-carries-no-plans.md)
- [A rover that linked two basins hid a clash](bugs/linking-rover-hides-clash.md)
- [A rover whose power is cut was never checked](bugs/sleeping-rover-never-checked.md)
- [A rover with a full outbox kept its results and refused frames](bugs/full-outbox-keeps-results-over-frames.md)
- [A rover with many datasets deleted what it fetched before it was read](bugs/fetched-data-trimmed-unread.md)
- [A rover with room deleted the last copy on a full lander's mark](bugs/rover-keeper-deletes-on-mark.md)
- [A rover without inodes refused raw data, and kept its cache](bugs/no-inodes-never-evicts.md)
- [A run that began as version 1 and ended as version 2 was accepted](bugs/run-outlives-its-vouch.md)
- [A run that outlasts its lease is stopped, though its node is in contact](bugs/long-run-loses-its-lease.md)
- [A scratch file named `output` emptied the result](bugs/scratch-named-output-empties-result.md)
- [A scratch folder named `proc` hid a join](bugs/scratch-proc-hides-join.md)
- [A script fails if it enters a scratch folder and names a draft after its output](bugs/scratch-after-cd-fails-task.md)
- [A script that noted, listed and left its working folder lost its inputs](bugs/getcwd-then-cd-loses-inputs.md)
- [A script's own `${output}` emptied the result](bugs/own-output-variable-empties-result.md)
- [A script's scratch folder led outside the task under a climbing path](bugs/climbing-path-leaves-scratch-folder.md)
- [A seal lacked released names after a wipe under 0.4.0](bugs/wipe-before-upgrade-seals-short.md)
- [A seal left out released frames after a wipe](bugs/wipe-after-release-seals-short.md)
- [A seal left out what was sent before an upgrade](bugs/upgraded-wipe-seals-short.md)
- [A seal stood without its list](bugs/refused-seal-stands-without-list.md)
- [A seal that skipped millions of tasks killed its node](bugs/seal-that-skips-fills-memory.md)
- [A second `distrust` ended the doubts of the first](bugs/second-distrust-ends-doubts.md)
- [A second `get` was blocked by the first one's file](bugs/second-get-blocked-by-own-file.md)
- [A second copy waited after its receiver was full for a moment](bugs/second-copy-waits-after-a-full-moment.md)
- [A second disk on one mount point hid the first](bugs/second-disk-hides-first.md)
- [A second name beside an input counted as output](bugs/link-beside-input-counts-as-output.md)
- [A second repeat of a put was deleted on an earlier release](bugs/second-repeat-lost-to-earlier-release.md)
- [A second revision left another plan's task stuck](bugs/second-revision-strands-follower.md)
- [A second run repeated an event](bugs/second-run-repeats-delivered-event.md)
- [A second try got an input that the first had changed through a mapping](bugs/mapped-input-changed-twice.md)
- [A selection of revised results withdraws the ones that they replaced](bugs/selection-withdraws-replaced-result.md)
- [A short cut repeats work](bugs/a-short-cut-repeats-work.md)
- [A short gather passed for whole if it was released before its verdict](bugs/short-gather-released-before-its-verdict.md)
- [A shutdown that signals every process deleted the checkpoint](bugs/shutdown-deletes-checkpoint.md)
- [A shutdown while an output is being stored loses the run and its checkpoint](bugs/shutdown-at-end-loses-all-progress.md)
- [A signal failed `chmod` and `utime` of a task's own files](bugs/signal-fails-held-chmod.md)
- [A signal hid that a program moves its input](bugs/signal-hides-move-of-input.md)
- [A signal left large inputs unsorted](bugs/signal-unsorts-inputs.md)
- [A signal that ends a run's first held call fails a sound task](bugs/first-held-call-fails-task.md)
- [A signal to a task's first process went unseen](bugs/signal-to-first-process-unseen.md)
- [A simulated home announced a result whose bytes it lacked](bugs/home-announces-result-it-lacks.md)
- [A skip did not spread to a far basin's plan](bugs/far-task-never-skipped.md)
- [A skipped task whose only run was lost stays local](bugs/skipped-task-stays-local.md)
- [A slow clock escaped a `distrust`](bugs/slow-clock-escapes-distrust.md)
- [A slow refusal, and a disk over its `storage`](bugs/two-faults-of-puts.md)
- [A small `/dev/shm` was taken for a full disk](bugs/small-shm-taken-for-full-disk.md)
- [A small fleet that grew could make two plans of one file](bugs/growing-fleet-splits-plan.md)
- [A small node stands idle between tasks](bugs/small-node-idles-between-tasks.md)
- [A sole host with a stuck bit settles its own mismatch](bugs/sole-host-with-a-stuck-bit.md)
- [A sound node was blamed beside one that keeps restarting](bugs/checks-that-never-end-blame-a-sound-node.md)
- [A sound task read `failed`, and then finished](bugs/lost-task-reads-failed-and-then-finishes.md)
- [A spare route that carries nothing blocks a fetch](bugs/dead-letter-route-blocks-fetch.md)
- [A sparse copy left the reserve holding no room](bugs/sparse-restore-hollows-reserve.md)
- [A sparse file in a pax archive was read without its holes](bugs/sparse-pax-file-loses-its-holes.md)
- [A stand-in's partial page counted as whole](bugs/partial-page-counts-as-whole.md)
- [A standing plan's file that was submitted on both sides of a rollout stayed two standing plans](bugs/standing-file-stays-two-plans.md)
- [A standstill within a check went unseen](bugs/standstill-within-a-check.md)
- [A start after a power cut read every pack](bugs/power-cut-reads-whole-store.md)
- [A start that was cut short hid a restored backup](bugs/cut-start-hides-restored-backup.md)
- [A start took a refused file if the last one had been edited](bugs/refused-file-runs-after-unsigned.md)
- [A start took time by the square of its plans](bugs/start-is-quadratic-in-plans.md)
- [A start with read-only keys, and then a wipe, made a seal short](bugs/read-only-keys-seal-short.md)
- [A store of 0.3.0 does not start the first time without a free inode](bugs/early-store-needs-free-inodes.md)
- [A store that was bound from a readable disk was open to tasks](bugs/bound-store-open-to-tasks.md)
- [A storm made every rover seem to have stopped](bugs/storm-makes-rovers-vanish.md)
- [A stuck bit that passed was taken for a kind that varies by processor](bugs/passing-stuck-bit-looks-like-a-processor.md)
- [A survey kept no checkpoint, so it never ended on a rover that sleeps](bugs/survey-keeps-no-checkpoint.md)
- [A suspended night spends the next sol's slot-hours](bugs/suspended-night-spends-budget.md)
- [A swapped program's checkpoint was resumed](bugs/swapped-program-checkpoint-resumed.md)
- [A sweep ended without a node that had been added](bugs/sweep-skips-added-node.md)
- [A takeover on a node with an older fleet file failed tasks that never ran](bugs/old-file-takeover-fails-plan.md)
- [A takeover was lost when its repeat was made again](bugs/remade-repeat-loses-takeover.md)
- [A task deleted its own input to make room for its output](bugs/one-crash-makes-task-evict-its-input.md)
- [A task drove out its own input](bugs/task-drives-out-its-own-input.md)
- [A task failed while its sound result was crossing](bugs/known-task-fails-beside-sound-result.md)
- [A task fails if it leaves a scratch file with the name of its output](bugs/scratch-with-outputs-name-fails-task.md)
- [A task for an added node read `failed` where the fleet file lacked that node](bugs/task-of-added-node-reads-failed.md)
- [A task is skipped if a seal rules out the input of its priority](bugs/sealed-out-priority-skips-task.md)
- [A task of an old, stalled plan stayed `failing` after its kind's version was raised](bugs/new-version-misses-filed-plan.md)
- [A task read `failed` for disagreement, and a late run then settled it (open)](bugs/given-up-run-settles-failed-task.md)
- [A task read `failed` on a provisional input, and then finished](bugs/failed-on-provisional-input-then-finishes.md)
- [A task reads `failed` until its node is shown to be at fault](bugs/failure-excused-after-it-was-reported.md)
- [A task stayed failed on a wrong run that had been released](bugs/released-wrong-run-never-refused.md)
- [A task that a revision took along did not reach its plan's home](bugs/follower-misses-its-plans-home.md)
- [A task that followed a revision waited for good for a result that was released](bugs/follower-waits-for-released-result.md)
- [A task that is longer than a waking span holds its slot in every one](bugs/overlong-task-cut-every-wake.md)
- [A task that is throttled in every start never ended](bugs/throttled-in-every-start.md)
- [A task that lists its folder began afresh whenever it reached its end](bugs/listing-task-restarts-for-ever.md)
- [A task that named many files of a folder read it once for each](bugs/files-of-folder-read-it-each-time.md)
- [A task that overran short spans is held back in the long one in which it fits](bugs/task-misses-its-long-span.md)
- [A task that was named like a redo lost the version that it named](bugs/namesake-loses-named-version.md)
- [A task that was skipped between its two runs stayed saved](bugs/skipped-task-stays-saved.md)
- [A task waited for a faster peer that may not run it](bugs/task-waits-for-peer-that-may-not-run-it.md)
- [A task waited for its second run for good after a rollback](bugs/second-run-never-comes-after-rollback.md)
- [A task was accepted as empty if its priority came from an empty result](bugs/empty-priority-finding-empties-gather.md)
- [A task was closed in a term, and never became final](bugs/closed-in-a-plan-unknown-to-the-proposer.md)
- [A task was given up beside its saved result](bugs/task-given-up-beside-saved-result.md)
- [A task's only other host never claimed it from afar](bugs/far-host-never-claims.md)
- [A task's page cancelled another plan's task (W7)](bugs/w7-order-for-other-plan.md)
- [A task's paths ended with its first thread](bugs/main-thread-exit-loses-paths.md)
- [A team at its reserve refused an input of two bytes](bugs/team-at-reserve-refuses-tiny-input.md)
- [A team beside full landers put work off](bugs/full-landers-put-work-off.md)
- [A team that showed a runway left new raw data on one disk, though a mate had room](bugs/short-runway-saves-nothing.md)
- [A team that was cut off could not evict](bugs/cut-off-team-cannot-evict.md)
- [A team's idle panel drifted to the landers](bugs/idle-team-panel-drifts-to-landers.md)
- [A team's plan waits for two rovers that left hours apart](bugs/team-waits-for-rovers-that-left.md)
- [A token that had made 16 hops did not leave for a second run](bugs/travelled-token-gets-no-second-run.md)
- [A token went to a destroyed node again and again](bugs/token-goes-to-destroyed-node.md)
- [A TOML plan with long lists killed the node that read it](bugs/long-lists-in-plan-fill-memory.md)
- [A visiting rover got right, older results flagged](bugs/visitor-gets-older-results-flagged.md)
- [A vouch for a version that was taken back outranks `init --installed`](bugs/abandoned-vouch-outranks-init.md)
- [A vouch for an earlier version made a node ignore `init --installed`](bugs/earlier-vouch-blocks-init-installed.md)
- [A vouch that cannot be stored leaves the one before it](bugs/unstored-vouch-leaves-the-old-one.md)
- [A wait ended while its repeat was being made again](bugs/wait-ends-while-repeat-is-remade.md)
- [A wide result's manifest held up tokens](bugs/wide-result-blocks-tokens.md)
- [A wiped relay saved nothing for 48 hours](bugs/wiped-relay-saves-nothing.md)
- [A wiped rover waits for its own frames](bugs/wiped-rover-waits-for-own-frames.md)
- [A wiped rover's names held up tokens on other links](bugs/wiped-rovers-names-block-tokens.md)
- [A withdrawal by node missed a revision between the first and the last](bugs/ran-on-misses-earlier-revision.md)
- [A withdrawn redo left a right correction outdated](bugs/withdrawn-redo-outdates-correction.md)
- [A word such as `/root/d` or `/dev/stderr` barred a kind on an ordinary user's node](bugs/pattern-word-bars-kind.md)
- [A word that named a path in `/tmp` made that path read-only](bugs/tmp-word-empties-result.md)
- [A worker's own heap limit failed its task](bugs/workers-own-heap-limit-fails-task.md)
- [A write to a large input could fail unseen](bugs/full-disk-cuts-write-to-input.md)
- [A write to the output after a change of folder can go unseen](bugs/write-after-cd-goes-unseen.md)
- [A wrong wall clock sends datagrams while nobody listens](bugs/wrong-clock-misses-passes.md)
- [About 1,000 idle connections made a node restart](bugs/open-connections-restart-node.md)
- [accepted-on-deleted-run-has-one-copy](bugs/accepted-on-deleted-run-has-one-copy.md)
- [After a mismatch, two equal runs on one node could be accepted](bugs/one-node-outvotes-its-own-run.md)
- [After a restart, a node of a large fleet heard no more of packs that it had filed](bugs/restart-forgets-makers-of-filed-packs.md)
- [After a revision added a tag to a task's input, `get --latest` served that task's outdated redo](bugs/retagged-original-changes-its-redo.md)
- [After an upgrade, a seal listed a frame that nobody had](bugs/upgrade-seals-rotten-frame.md)
- [Alarms of the history check (K27)](bugs/k27-alarms-of-the-history-check.md)
- [ambiguous-unmade-repeat](bugs/ambiguous-unmade-repeat.md)
- [amend-of-repeats-half-applied](bugs/amend-of-repeats-half-applied.md)
- [An absent rover's plan blocked unrelated reads for good](bugs/unread-plan-blocks-unrelated-reads.md)
- [An amended deadline hid a released result from doubt](bugs/amended-deadline-hides-doubt.md)
- [An archive's header could fill a node's memory](bugs/tree-header-fills-memory.md)
- [An emptied relay took a restart for a wipe](bugs/emptied-relay-saves-nothing.md)
- [An empty cell in a spectrum erased the band after it](bugs/classify-drops-measured-bands.md)
- [An empty folder is accepted if a script copies into `{output}` after a `cd`](bugs/copy-after-cd-accepted-empty.md)
- [An empty result kept another off a disk that ignores case](bugs/empty-result-blocks-name-by-case.md)
- [An emulated cut could let a later message through](bugs/flaky-cut-lets-a-message-through.md)
- [An exchange that left one side level never ended](bugs/one-sided-level-jams-link-for-good.md)
- [An idle reader of one dataset kept all of a deleted pack on the disk](bugs/idle-reader-pins-deleted-pack.md)
- [An input did not cross a full lander](bugs/input-does-not-cross-full-lander.md)
- [An input lost the date in its name, which was taken for a revision's tag](bugs/dated-name-loses-its-date.md)
- [An input that came late waited behind absent ones](bugs/late-input-waits-behind-absent-ones.md)
- [An input that only a correction had never followed a redo](bugs/corrections-own-input-misses-redo.md)
- [An input that was turned away stayed away](bugs/turned-away-input-is-not-offered-again.md)
- [An interrupted `get` left its draft for good](bugs/interrupted-get-leaves-draft.md)
- [An interrupted upgrade could not back out](bugs/interrupted-upgrade-no-way-back.md)
- [An old kernel hid a killed step](bugs/old-kernel-misses-killed-step.md)
- [An older database went unnoticed just after the upgrade](bugs/older-database-unnoticed-after-upgrade.md)
- [An open quote in a CSV file swallowed the rows below it](bugs/csv-open-quote-drops-rows.md)
- [An order for a revised plan could be half given](bugs/revised-plans-order-half-given.md)
- [An order for every second task killed a node at every start](bugs/cancel-of-one-band-fills-memory.md)
- [An order for repeats counted every task that it named](bugs/repeats-order-counts-all.md)
- [An order for the losing id of a file is not passed on](bugs/order-stays-with-losing-plan.md)
- [An order from the console changed tasks that it had not counted (W1)](bugs/w1-order-for-uncounted-tasks.md)
- [An order missed an output that a revision had added](bugs/order-misses-added-output.md)
- [An order of 0.5.0 kept later cancels from a standing plan's other id](bugs/old-order-splits-standing-plan.md)
- [An order went to the filter before the one that was shown (W3)](bugs/w3-order-for-old-filter.md)
- [An orphaned `sleep` beside a helper failed the task](bugs/orphan-sleep-beside-helper-fails.md)
- [An outdated edition of a redo passed for the latest](bugs/redos-edition-passes-for-latest.md)
- [An outdated forecast file stopped a fleet change, and then the node](bugs/old-forecast-blocks-fleet-change.md)
- [An output that a revision added came from another run than those that it kept, and nothing was flagged if the program varied](bugs/added-output-mixes-runs.md)
- [An unconfirmed result was announced as soon as its input was flagged](bugs/unverified-result-is-announced.md)
- [An unmounted program ran as the next version](bugs/old-mount-runs-as-new-version.md)
- [An unsealed frame is never called lost if the home never had it](bugs/only-the-home-seeks-a-lost-frame.md)
- [An upgrade cancelled a revision's tasks, and their released input was deleted](bugs/upgrade-cancels-revised-tasks.md)
- [An upgrade during a cut undid a cancel and an unpin](bugs/upgrade-revives-unheard-orders.md)
- [An upgrade stops a standing plan whose twin was cancelled](bugs/upgrade-stops-surviving-standing-plan.md)
- [An upgrade that backed out left stale vouches](bugs/backed-out-upgrade-stops-kind.md)
- [An upgrade undid a cancel that every node had heard](bugs/upgrade-undoes-heard-cancel.md)
- [An upgraded node took its own folder for a bare mount point](bugs/upgrade-takes-own-folder-for-bare.md)
- [Another kernel hid a faulty node](bugs/other-kernel-hides-faulty-node.md)
- [Asking for a semaphore cost the result](bugs/harmless-shm-probe-gives-no-result.md)
- [Backup manifests took a node past its `storage`](bugs/backups-overrun-storage.md)
- [built-on-short-gather-served](bugs/built-on-short-gather-served.md)
- [built-on-unaccepted-flag-served](bugs/built-on-unaccepted-flag-served.md)
- [built-on-withdrawn-twin-served](bugs/built-on-withdrawn-twin-served.md)
- [Bulk that was compared still held up tokens](bugs/compared-bulk-blocks-tokens.md)
- [Bursts of loss stopped long letters](bugs/bursts-stop-long-letters.md)
- [Callers that repeated large requests without waiting ran a node out of memory](bugs/callers-that-give-up-crash-node.md)
- [cancel-hits-old-plan-of-same-name](bugs/cancel-hits-old-plan-of-same-name.md)
- [cancel-hits-replaced-standing-plan](bugs/cancel-hits-replaced-standing-plan.md)
- [cancel-overtakes-plan](bugs/cancel-overtakes-plan.md)
- [cancel-overtakes-retry](bugs/cancel-overtakes-retry.md)
- [cancelled-twin-plan-blocks-reader](bugs/cancelled-twin-plan-blocks-reader.md)
- [cancelled-verify-shown-as-saved](bugs/cancelled-verify-shown-as-saved.md)
- [Cancelling one output deleted the checkpoint of all](bugs/sibling-output-sweeps-checkpoint.md)
- [Changing doubts hold up every read](bugs/doubts-hold-up-every-read.md)
- [Checks flagged results of the last release](bugs/upgrade-check-flags-old-results.md)
- [Checks worked back only seven sols](bugs/doubts-stop-at-seven-sols.md)
- [CI failed by chance, since some open bugs did not always show](bugs/open-bugs-show-by-chance.md)
- [claim-waits-for-absent-keeper, and inputs-only-on-throttled-nodes](bugs/claim-waits-for-absent-keeper.md)
- [clash-unflagged-after-fleet-grows](bugs/clash-unflagged-after-fleet-grows.md)
- [closed-stdin-stores-empty-data](bugs/closed-stdin-stores-empty-data.md)
- [console-denies-raw-mismatch](bugs/console-denies-raw-mismatch.md)
- [content-range-put-stores-the-rest](bugs/content-range-put-stores-the-rest.md)
- [cp-of-hole-to-stdout-accepted-wrong](bugs/cp-of-hole-to-stdout-accepted-wrong.md)
- [Cramped rovers passed copy tokens round without end](bugs/copy-tokens-go-round.md)
- [csv-ditto-marks-drop-rows](bugs/csv-ditto-marks-drop-rows.md)
- [csv-long-row-drops-input](bugs/csv-long-row-drops-input.md)
- [cut-contact-relists-all-for-good](bugs/cut-contact-relists-all-for-good.md)
- [cut-off-node-holds-sound-program, upgrade-holds-program-with-slash-word](bugs/cut-off-node-holds-sound-program.md)
- [cut-off-node-runs-old-program-after-two-changes](bugs/cut-off-node-runs-old-program-after-two-changes.md)
- [cut-off-team-waits-to-claim](bugs/cut-off-team-waits-to-claim.md)
- [cut-transfer-never-resumes](bugs/cut-transfer-never-resumes.md)
- [Data never left rovers whose wall clocks each restart set back](bugs/set-back-clock-stops-draining.md)
- [Data waited for a link that had ended](bugs/data-waits-for-a-link-that-has-ended.md)
- [data-never-crosses-a-lander](bugs/data-never-crosses-a-lander.md)
- [Datagrams go to only one of a name's addresses](bugs/datagrams-use-only-lowest-address.md)
- [Datasets with long labels filled a node's memory](bugs/attributes-fill-memory.md)
- [deep-scratch-never-removed](bugs/deep-scratch-never-removed.md)
- [Deleting on the word of a node that has lost its disk (K13)](bugs/k13-deleting-on-a-lost-copy.md)
- [Delivered results kept a teammate's data from being saved](bugs/delivered-results-stop-saving.md)
- [delivered-result-deleted-unread](bugs/delivered-result-deleted-unread.md)
- [dev-stdout-program-waits-for-helper](bugs/dev-stdout-program-waits-for-helper.md)
- [dev-stdout-word-runs-old-program](bugs/dev-stdout-word-runs-old-program.md)
- [Doubts about released results went by the deadline alone](bugs/doubts-about-released-results.md)
- [Download saved an empty result's marker](bugs/console-downloads-empty-marker.md)
- [earlier-signed-file-wins](bugs/earlier-signed-file-wins.md)
- [earlier-standing-order-wins](bugs/earlier-standing-order-wins.md)
- [Early repeats took all the room for plans](bugs/early-repeats-take-all-room.md)
- [Earth counted third copies as missing](bugs/earth-counts-third-copies-as-missing.md)
- [Earth kept the tokens of a plan that it got before any news of Mars](bugs/earth-keeps-first-plans-tokens.md)
- [edited-fleet-file-taken-for-cut](bugs/edited-fleet-file-taken-for-cut.md)
- [empty-gather-accepted-in-large-fleet](bugs/empty-gather-accepted-in-large-fleet.md)
- [Enter closed the Amend dialog and sent nothing (W2)](bugs/w2-enter-drops-amendment.md)
- [Every start that repeated a put added to the pack's tokens for good](bugs/renewals-grow-with-every-start.md)
- [Exit 2 after a change, and exit 1 for a node that died](bugs/exit-codes-mislead-scripts.md)
- [failed-for-no-room-then-finishes](bugs/failed-for-no-room-then-finishes.md)
- [failed-version-then-accepted](bugs/failed-version-then-accepted.md)
- [Far nodes served work that was built on a withdrawn or flagged name](bugs/far-nodes-serve-work-on-withdrawn.md)
- [Far rovers served a name that had two contents](bugs/far-rover-serves-clashing-name.md)
- [fast-clock-outranks-later-orders](bugs/fast-clock-outranks-later-orders.md)
- [fast-clock-runs-before-start](bugs/fast-clock-runs-before-start.md)
- [fetch-used-up-by-losing-run](bugs/fetch-used-up-by-losing-run.md)
- [Fetches of absent data blocked every `get`](bugs/absent-fetches-block-get.md)
- [final-event-for-unreadable-twin](bugs/final-event-for-unreadable-twin.md)
- [Finished plans' files kept urgent ones from a wiped rover](bugs/old-plans-starve-wiped-rover.md)
- [first-init-checks-no-roles](bugs/first-init-checks-no-roles.md)
- [flagged-twin-not-here-for-ever](bugs/flagged-twin-not-here-for-ever.md)
- [Flags waited for an absent home](bugs/flags-wait-for-absent-home.md)
- [fleet-file-refused-for-good](bugs/fleet-file-refused-for-good.md)
- [fleet-numbers-lose-digits](bugs/fleet-numbers-lose-digits.md)
- [folder-and-file-clash-unflagged](bugs/folder-and-file-clash-unflagged.md)
- [folder-output-full-disk-fails-task](bugs/folder-output-full-disk-fails-task.md)
- [Following a prefix waited for other tasks](bugs/follow-prefix-waits-for-others.md)
- [fortran-open-of-stdout-fails](bugs/fortran-open-of-stdout-fails.md)
- [founders-cannot-accept-alone](bugs/founders-cannot-accept-alone.md)
- [Four checks that had been eased](bugs/four-eased-checks.md)
- [Four reasons for "no sound term after the calm"](bugs/terms-after-a-calm.md)
- [Four slow uploads blocked `get --plan`](bugs/slow-uploads-block-get-plan.md)
- [Four tests that failed by chance](bugs/tests-that-failed-by-chance.md)
- [Full landers could not let go of released data](bugs/full-landers-deadlock-releases.md)
- [Full landers did not use an empty one that was two hops away](bugs/levelling-stops-after-one-hop.md)
- [full-disk-cuts-accepted-output](bugs/full-disk-cuts-accepted-output.md)
- [full-file-system-keeps-stowed-cache](bugs/full-file-system-keeps-stowed-cache.md)
- [gather-never-claimed](bugs/gather-never-claimed.md)
- [gather-refused-for-unread-input](bugs/gather-refused-for-unread-input.md)
- [Half a bundle filled a rover's disk for good](bugs/failed-unpack-fills-disk.md)
- [half-copied-program-runs](bugs/half-copied-program-runs.md)
- [half-copy-at-first-start-runs](bugs/half-copy-at-first-start-runs.md)
- [held-release-fills-landers-reserve](bugs/held-release-fills-landers-reserve.md)
- [Idle connections with no credential stopped a node](bugs/k23-idle-connections.md)
- [If one file became two plans, a cancel for the losing one also stops a later revision of that task](bugs/earlier-cancel-stops-rivals-revision.md)
- [In a fleet of over 128 nodes, a release missed distant data](bugs/large-fleet-release-misses-far-data.md)
- [In a large fleet, a request stopped at the rover between two basins](bugs/large-fleet-pin-stops-at-rover.md)
- [In a large fleet, a wiped keeper never heard what it had kept](bugs/large-fleet-wipe-never-repaired.md)
- [Inputs that nobody had kept urgent ones from being asked for](bugs/absent-inputs-crowd-out-present-ones.md)
- [inputs-only-on-slotless-nodes](bugs/inputs-only-on-slotless-nodes.md)
- [Jammed rovers resend saved frames for ever](bugs/jammed-rovers-resend-for-ever.md)
- [Java with its own error file met the bound on its heap unseen](bugs/own-error-file-hides-heap-cap.md)
- [Joining a fork undid the cancel of another plan's task](bugs/joined-fork-undoes-readers-cancel.md)
- [K10: one file became two plans](bugs/k10-one-file-two-plans.md)
- [K11: duplicates that are never compared once the home is destroyed](bugs/k11-uncompared-after-a-lost-home.md)
- [K12: retiring a living one of three witnesses can undo an acceptance](bugs/k12-retiring-a-living-witness.md)
- [K16: a fetch request is lost in a restart](bugs/k16-fetch-lost-in-restart.md)
- [K17: a dead rover's tasks are claimed too late](bugs/k17-dead-rover-claimed-too-late.md)
- [K18: reads stall with thousands of plans](bugs/k18-reads-stall-with-many-plans.md)
- [K19: a task is closed, but never final](bugs/k19-closed-but-never-final.md)
- [K20: a task reruns for ever on an input with a false manifest](bugs/k20-rerun-for-ever.md)
- [k23-descendants-outlive-warden](bugs/k23-descendants-outlive-warden.md)
- [k23-tasks-change-modes](bugs/k23-tasks-change-modes.md)
- [K24: a seal after a wipe or rollback can be short](bugs/k24-short-seal-after-a-wipe.md)
- [k26-limits-ignore-learned-estimates](bugs/k26-limits-ignore-learned-estimates.md)
- [K28: `get --plan` on a full home stalls behind a loan that nobody reads](bugs/k28-loan-that-nobody-reads.md)
- [K2: a saved result never gets a vote](bugs/k2-saved-result-never-voted-on.md)
- [K4: a home that crashes as it takes over never announces some results](bugs/k4-new-home-never-announces.md)
- [K5: a node says that a result is readable without its bytes](bugs/k5-readable-without-its-bytes.md)
- [K6: promise 5 under load, and with random changes](bugs/k6-agreeing-in-60-seconds.md)
- [K7: a result that is built on two flagged tasks is served](bugs/k7-built-on-two-flags.md)
- [K8: acceptance waits for absent witnesses (open)](bugs/k8-acceptance-waits-for-witnesses.md)
- [K9: a task whose differing runs both got votes stays unaccepted (half open)](bugs/k9-split-votes.md)
- [known-mismatch-not-flagged](bugs/known-mismatch-not-flagged.md)
- [Landers deleted pinned data for a bundle that could never fit](bugs/oversized-bundle-deletes-pinned-data.md)
- [Landers that filled in a cut stayed full](bugs/landers-filled-in-cut-stay-full.md)
- [Large letters never cross agents that are linked by UDP](bugs/large-letters-never-cross-udp-agents.md)
- [large-csv-plan-freezes-node](bugs/large-csv-plan-freezes-node.md)
- [large-write-hides-full-disk](bugs/large-write-hides-full-disk.md)
- [late-mismatch-never-flagged, and K3](bugs/late-mismatch-never-flagged.md)
- [late-name-freezes-fleet](bugs/late-name-freezes-fleet.md)
- [late-twin-never-compared](bugs/late-twin-never-compared.md)
- [late-writer-empty-output-accepted](bugs/late-writer-empty-output-accepted.md)
- [ldconfig-fails-tasks-for-good](bugs/ldconfig-fails-tasks-for-good.md)
- [Lesser faults of the console](bugs/lesser-faults-of-the-console.md)
- [Letters are written under the mount point of a disk that is away](bugs/letters-hide-under-mount-point.md)
- [Letters still hide under a mount point inside the node's folder](bugs/own-folder-hides-letters-under-mount.md)
- [lifted-pin-revives-released-data](bugs/lifted-pin-revives-released-data.md)
- [lineage-freezes-node](bugs/lineage-freezes-node.md)
- [Lines vanished from the index of the book](bugs/book-bit-seals-short.md)
- [local-bar-retires-everywhere](bugs/local-bar-retires-everywhere.md)
- [logs-hide-failed-twin](bugs/logs-hide-failed-twin.md)
- [long-data-path-fails-manager](bugs/long-data-path-fails-manager.md)
- [Loops and stalls of full nodes](bugs/loops-of-full-nodes.md)
- [Making a lander a relay gave one plan file two ids](bugs/relay-role-changes-witnesses.md)
- [manifests-fill-every-contact](bugs/manifests-fill-every-contact.md)
- [manual-trap-fails-in-sh](bugs/manual-trap-fails-in-sh.md)
- [Many kinds stopped the checks](bugs/many-kinds-stop-spot-checks.md)
- [Many listings at once filled the memory](bugs/many-listings-fill-memory.md)
- [Many new plans held up known tokens](bugs/new-plans-block-known-tokens.md)
- [memory-limit-ends-with-main-thread](bugs/memory-limit-ends-with-main-thread.md)
- [mismatch-unflagged-after-30-sols, and wrong-wall-drops-fingerprints](bugs/mismatch-unflagged-after-30-sols.md)
- [named-path-opens-private-files](bugs/named-path-opens-private-files.md)
- [Names that a seal had ruled out starved a gather](bugs/ruled-out-names-starve-gather.md)
- [New outputs were mixed into an outdated folder](bugs/latest-mixes-old-folder-with-outputs.md)
- [newer-version-shown-as-failed](bugs/newer-version-shown-as-failed.md)
- [No checkpoint is kept if each is replaced before the node has copied it](bugs/quick-checkpoints-never-kept.md)
- [No run of over 100 ms gave a result, on one host](bugs/history-test-on-another-host.md)
- [No team mate could get a repeated put](bugs/repeated-put-hidden-from-team.md)
- [No vouch covered a path in `--tool=/path`](bugs/option-path-skips-vouching.md)
- [No vouch covers the files in a list of paths](bugs/vouch-misses-path-inside-word.md)
- [no-inodes-cuts-accepted-output](bugs/no-inodes-cuts-accepted-output.md)
- [no-inodes-stops-node](bugs/no-inodes-stops-node.md)
- [no-inotify-watch-stops-tasks](bugs/no-inotify-watch-stops-tasks.md)
- [Node.js with its permission model did not start](bugs/heap-hook-stops-node-permissions.md)
- [Nodes that know of a mismatch accept a run that was decided without it](bugs/known-mismatch-accepted-on-one-run.md)
- [Nodes that restart within a few round trips](bugs/restarts-and-letters.md)
- [Numbers in a plan reached the program with other digits](bugs/numbers-in-args-are-changed.md)
- [Old releases froze a submission](bugs/old-releases-freeze-submit.md)
- [Old results made a seal wait for every node](bugs/upgraded-wipe-seal-waits-for-all.md)
- [old-program-runs-after-late-mount](bugs/old-program-runs-after-late-mount.md)
- [old-program-runs-after-upgrade](bugs/old-program-runs-after-upgrade.md)
- [old-program-runs-as-new-version](bugs/old-program-runs-as-new-version.md)
- [old-program-runs-while-named-file-away](bugs/old-program-runs-while-named-file-away.md)
- [old-seals-freeze-fleet-at-submit](bugs/old-seals-freeze-fleet-at-submit.md)
- [old-short-gather-served-after-upgrade](bugs/old-short-gather-served-after-upgrade.md)
- [On ARM the sandbox killed a 32-bit step](bugs/arm-kills-32-bit-step.md)
- [On tmpfs, a program that walked its working folder got paths with dots](bugs/walk-on-tmpfs-gets-dots.md)
- [on-request-runs-never-compared](bugs/on-request-runs-never-compared.md)
- [One `get` after another waits four minutes](bugs/gets-in-turn-wait.md)
- [One bad bit stopped a node for good](bugs/one-bad-bit-stops-node.md)
- [One bad inode stopped a node for good](bugs/bad-inode-stops-node.md)
- [One bit in the schema erased every dataset](bugs/schema-bit-erases-all-data.md)
- [One failed `stat` had a node set its own spare store aside](bugs/failed-stat-sets-spare-store-aside.md)
- [One failed read at a start cut the log, and lost a confirmed cancel](bugs/one-read-error-cuts-log.md)
- [One failed task made a redo stall every witness](bugs/redo-of-failed-repeat-stalls-nodes.md)
- [One failed write dropped all vouches](bugs/failed-write-drops-vouches.md)
- [One faulty checker gets a steady kind said to vary](bugs/one-checker-names-a-steady-kind.md)
- [One file on two sides of a new version was accepted twice](bugs/one-file-two-versions-two-plans.md)
- [One held result stopped a whole `get --plan`](bugs/one-held-result-stops-get-plan.md)
- [One lost disk turned an accepted task into a disputed one](bugs/accepted-then-disputed.md)
- [One name that the disk refused stopped `get --plan`](bugs/long-name-stops-get-plan.md)
- [One node's cut outputs failed a task that others could run](bugs/one-node-uses-up-all-runs.md)
- [One read of the feed killed a node](bugs/feed-wakes-every-plan.md)
- [One repeat was made twice, and both were accepted](bugs/repeat-made-twice.md)
- [One side of a clash was deleted under a pin](bugs/pinned-side-of-clash-deleted.md)
- [One small put beside a cut transfer deleted all released data](bugs/cut-transfer-makes-put-delete-all.md)
- [Open faults that have no test](bugs/open-without-a-test.md)
- [Orders for a standing plan missed added tasks, and started replaced ones](bugs/standing-orders-miss-revision.md)
- [Other files in the spare folder stopped a node](bugs/foreign-spare-folder-stops-node.md)
- [Other processes' mounts spoil the search for joins](bugs/mounts-spoil-the-search-for-joins.md)
- [outer-seal-hides-short-seal](bugs/outer-seal-hides-short-seal.md)
- [Output that was written to its base name after a change of folder was lost unseen](bugs/base-name-after-cd-accepted-short.md)
- [own-ctime-thrown-away](bugs/own-ctime-thrown-away.md)
- [own-scratch-hides-full-disk](bugs/own-scratch-hides-full-disk.md)
- [own-write-rerun-for-ever](bugs/own-write-rerun-for-ever.md)
- [passed-over-run-fails-then-accepted](bugs/passed-over-run-fails-then-accepted.md)
- [Passes of under about 16 kB carry almost nothing](bugs/short-pass-carries-no-letter.md)
- [Passing the handle that wrote a file stored nothing](bugs/writers-handle-stores-nothing.md)
- [Pauses failed a task that got further in every run](bugs/pause-fails-checkpointing-task.md)
- [pieces-evict-each-other](bugs/pieces-evict-each-other.md)
- [pin-after-restore-lost](bugs/pin-after-restore-lost.md)
- [pin-during-upgrade-lost](bugs/pin-during-upgrade-lost.md)
- [pin-for-added-node-ignored](bugs/pin-for-added-node-ignored.md)
- [pin-lags-behind-later-release](bugs/pin-lags-behind-later-release.md)
- [pin-refused-halfway](bugs/pin-refused-halfway.md)
- [pinned-result-hidden-by-twin](bugs/pinned-result-hidden-by-twin.md)
- [Pins of data to come held up fetches and inputs](bugs/pins-of-future-data-starve-fetches.md)
- [pins-block-thin-link](bugs/pins-block-thin-link.md)
- [pins-churn-on-small-file-system](bugs/pins-churn-on-small-file-system.md)
- [pins-delay-token-agreement, pins-delay-agreement and wide-release-delays-agreement](bugs/pins-delay-token-agreement.md)
- [pipe-traffic-taken-for-full-disk](bugs/pipe-traffic-taken-for-full-disk.md)
- [plan-over-released-raw-taken-then-flagged](bugs/plan-over-released-raw-taken-then-flagged.md)
- [plan-takes-drained-raw-name](bugs/plan-takes-drained-raw-name.md)
- [Plans that came one after the other held up known tokens](bugs/plans-in-a-row-block-tokens.md)
- [program-swapped-mid-run](bugs/program-swapped-mid-run.md)
- [Programs that cope with a full heap failed](bugs/caught-heap-error-fails-task.md)
- [put-counted-twice-on-small-file-system](bugs/put-counted-twice-on-small-file-system.md)
- [put-deletes-last-copy-while-plan-arrives](bugs/put-deletes-last-copy-while-plan-arrives.md)
- [put-of-released-result-lost](bugs/put-of-released-result-lost.md)
- [put-wait-of-pipe-exits-4](bugs/put-wait-of-pipe-exits-4.md)
- [Puts whose client had gone silent held the disk](bugs/abandoned-puts-hold-the-disk.md)
- [Python missed a file of a folder that `tar` packed](bugs/python-misses-file-of-tar.md)
- [Python took a cut answer, or a proxy's page, for a dataset](bugs/python-takes-cut-answer-for-data.md)
- [Python took a proxy's error page for bad JSON](bugs/python-misreads-proxy-error.md)
- [Python's `put` stored half of a download](bugs/python-cut-download-saved-as-whole.md)
- [Python's `put` stored the text of a path](bugs/python-put-stores-the-path.md)
- [Python's repeated put stored the rest of a file](bugs/python-repeated-put-truncates.md)
- [python-download-put-saves-nothing](bugs/python-download-put-saves-nothing.md)
- [python-gzip-stream-put-truncates](bugs/python-gzip-stream-put-truncates.md)
- [raised-version-strands-open-plans](bugs/raised-version-strands-open-plans.md)
- [Raw data stayed unsaved behind a full rover](bugs/raw-data-crosses-a-full-rover.md)
- [Raw data stays unsaved on a rover whose only peer is a relay with room](bugs/raw-data-unsaved-beside-full-relay.md)
- [raw-clash-hidden-by-release](bugs/raw-clash-hidden-by-release.md)
- [raw-clash-with-released-result-unflagged](bugs/raw-clash-with-released-result-unflagged.md)
- [raw-under-skipped-name-ignored](bugs/raw-under-skipped-name-ignored.md)
- [readable-usr-local-etc-closed](bugs/readable-usr-local-etc-closed.md)
- [reader-of-cancelled-twin-never-accepted](bugs/reader-of-cancelled-twin-never-accepted.md)
- [refetched-pins-fail-put](bugs/refetched-pins-fail-put.md)
- [refused-input-fails-task](bugs/refused-input-fails-task.md)
- [rekey-leaves-mismatched-pair](bugs/rekey-leaves-mismatched-pair.md)
- [relay-drops-pin-in-large-fleet](bugs/relay-drops-pin-in-large-fleet.md)
- [release-overtakes-pin](bugs/release-overtakes-pin.md)
- [Released data went before third copies](bugs/third-copies-outlast-released-data.md)
- [released-raw-hides-clash-with-plan](bugs/released-raw-hides-clash-with-plan.md)
- [released-results-refuse-raw-put](bugs/released-results-refuse-raw-put.md)
- [released-run-on-losing-input-blocks-task](bugs/released-run-on-losing-input-blocks-task.md)
- [released-twin-hides-kept-result](bugs/released-twin-hides-kept-result.md)
- [renewed-fetch-lost-in-restart](bugs/renewed-fetch-lost-in-restart.md)
- [reopened-stdout-writes-at-wrong-place](bugs/reopened-stdout-writes-at-wrong-place.md)
- [Repeated puts filled a rover in a long cut](bugs/repeats-fill-rover-in-long-cut.md)
- [Repeated puts kept a rover full until Earth answered](bugs/repeated-put-waits-for-earth.md)
- [repeated-put-drops-attributes](bugs/repeated-put-drops-attributes.md)
- [repeated-put-wait-loops-again](bugs/repeated-put-wait-loops-again.md)
- [repeated-put-wait-never-saved](bugs/repeated-put-wait-never-saved.md)
- [Repeats fell back from a redo after a revision of a third plan](bugs/repeats-fall-back-from-redo.md)
- [Repeats fill an outbox, so that a later order misses the pass](bugs/outbox-fills-with-repeats.md)
- [Repeats followed a redo from before their standing plan](bugs/repeats-follow-older-redo.md)
- [Repeats left an accepted redo when a task that it had left out was cancelled](bugs/cancelled-skip-drops-accepted-redo.md)
- [Repeats missed a revision of a plan with a start](bugs/repeats-miss-revision-with-start.md)
- [Repeats missed the redo of a task that a revision had taken along](bugs/repeats-miss-redo-of-follower.md)
- [Repeats read a redo that was built on a withdrawn one](bugs/repeats-read-withdrawn-redo.md)
- [Repeats read an old redo in place of a later correction](bugs/old-redo-undoes-correction-in-repeats.md)
- [Repeats that were made after a revision of their input still read the old result](bugs/later-repeats-read-replaced-result.md)
- [replaced-program-blocks-other-kinds](bugs/replaced-program-blocks-other-kinds.md)
- [replaced-repeat-holds-data-for-good](bugs/replaced-repeat-holds-data-for-good.md)
- [rerun-skips-smaller-output](bugs/rerun-skips-smaller-output.md)
- [reset-clock-runs-future-repeats](bugs/reset-clock-runs-future-repeats.md)
- [restart-makes-newer-program-the-rollbacks](bugs/restart-makes-newer-program-the-rollbacks.md)
- [restart-summary-cuts-node-off](bugs/restart-summary-cuts-node-off.md)
- [Restarts froze what a node had learned of its links](bugs/restarts-freeze-learned-waits.md)
- [Restarts stopped data from draining](bugs/restarts-stop-data-draining.md)
- [Results in doubt were counted late, and read like sound ones](bugs/doubts-counted-late.md)
- [Results took a rover's two days of room](bugs/results-take-rovers-two-days.md)
- [Retiring a witness made the outlook hopeful](bugs/retire-makes-outlook-hopeful.md)
- [retried-output-mixes-two-runs](bugs/retried-output-mixes-two-runs.md)
- [retried-verify-never-finishes](bugs/retried-verify-never-finishes.md)
- [retry-after-a-release](bugs/retry-after-a-release.md)
- [reverted-program-never-runs](bugs/reverted-program-never-runs.md)
- [role-change-splits-plan](bugs/role-change-splits-plan.md)
- [rollback-runs-newer-program](bugs/rollback-runs-newer-program.md)
- [rollback-signs-other-program](bugs/rollback-signs-other-program.md)
- [Rot in a large pack froze the node](bugs/rot-in-large-pack-freezes-node.md)
- [Rot in a marked pack took its sound datasets too](bugs/rot-in-marked-pack-takes-neighbours.md)
- [Rot in one dataset deleted the sound ones of its pack](bugs/rot-deletes-sound-neighbours.md)
- [Rot in the book's index](bugs/rot-in-the-books-index.md)
- [Rot on a full node was never repaired](bugs/rot-never-repaired-on-full-node.md)
- [Rot that the scrub found during a stop was forgotten for a pass](bugs/flaky-scrub-at-a-stop.md)
- [rot-undoes-release](bugs/rot-undoes-release.md)
- [rover-chain-drops-plan](bugs/rover-chain-drops-plan.md)
- [Rows above the header were dropped, and a commented row ran](bugs/csv-rows-taken-for-titles.md)
- [runtimes-need-closed-paths](bugs/runtimes-need-closed-paths.md)
- [same-file-refused-after-upgrade](bugs/same-file-refused-after-upgrade.md)
- [Saved data stayed on one disk behind a full rover](bugs/lost-copy-behind-a-full-rover.md)
- [scrub-reads-the-cache](bugs/scrub-reads-the-cache.md)
- [seal-lists-rotted-frame](bugs/seal-lists-rotted-frame.md)
- [seal-of-rescued-names](bugs/seal-of-rescued-names.md)
- [seal-omits-saved-frame](bugs/seal-omits-saved-frame.md)
- [seal-skips-readers-of-real-output](bugs/seal-skips-readers-of-real-output.md)
- [Second copies crowd out new raw data (K1)](bugs/k1-second-copies-crowd-out-raw-data.md)
- [second-withdrawal-ignored](bugs/second-withdrawal-ignored.md)
- [Seeds that stall, and one that misses a clash](bugs/seeds-that-stall.md)
- [Seeds that still fail](bugs/seeds-that-still-fail.md)
- [seeking-stdout-now-fails](bugs/seeking-stdout-now-fails.md)
- [shared-memory-hits-output-limit](bugs/shared-memory-hits-output-limit.md)
- [short-gather-released-never-flagged](bugs/short-gather-released-never-flagged.md)
- [signal-interrupts-held-opening](bugs/signal-interrupts-held-opening.md)
- [signed-program-never-replaced](bugs/signed-program-never-replaced.md)
- [signed-program-not-replaced-after-unsigned-file](bugs/signed-program-not-replaced-after-unsigned-file.md)
- [Six faults of stored data, most from one sign for two histories](bugs/one-sign-for-two-histories.md)
- [Six smaller faults of the console (W12)](bugs/w12-smaller-console-faults.md)
- [Sixteen stalled readers make `get` of many files crawl](bugs/stalled-readers-make-get-crawl.md)
- [skip-overtakes-pin, and cancel-waits-behind-seals](bugs/skip-overtakes-pin.md)
- [skipped-twin-hides-real-output](bugs/skipped-twin-hides-real-output.md)
- [Sleep excused every run of a kind with checkpoints, even one that made none](bugs/checkpoint-kind-cut-every-wake.md)
- [Slow checks had right results flagged](bugs/many-doubts-flag-right-results.md)
- [Slow rovers handed all urgent work to one fast node](bugs/slow-rovers-hand-all-to-one-fast-node.md)
- [small-file-system-fetches-nothing](bugs/small-file-system-fetches-nothing.md)
- [small-files-hide-full-disk](bugs/small-files-hide-full-disk.md)
- [standing-plan-waits-for-absent-rover](bugs/standing-plan-waits-for-absent-rover.md)
- [Starting without a free inode](bugs/starting-without-inodes.md)
- [stdout-file-in-work-folder](bugs/stdout-file-in-work-folder.md)
- [Stowed data never drained to an added archive](bugs/added-archive-misses-old-data.md)
- [Stowed data was still "saved" after its other keeper was retired](bugs/stowed-still-saved-after-loss.md)
- [suspension-cuts-accepted-output](bugs/suspension-cuts-accepted-output.md)
- [Swarm seeds in which spot checks go wrong](bugs/spot-check-seeds-that-fail.md)
- [systemd could not start a node while its data disk was away](bugs/unit-stays-down-without-outside-disk.md)
- [systemd never started a node whose folder was mounted late](bugs/unit-gives-up-on-late-disk.md)
- [Tasks lost the field `empty`](bugs/tasks-drop-field-empty.md)
- [Tasks of a version that no node runs waited for good](bugs/barred-earlier-version-waits-for-good.md)
- [Tasks that no peer could take hid those that one could](bugs/stuck-tasks-block-handoffs.md)
- [Tasks that were accepted on time were counted as late](bugs/on-time-tasks-counted-late.md)
- [Tasks with 16 outputs stalled their nodes for seconds](bugs/many-outputs-stall-node.md)
- [Ten million ready tasks killed a rover at every start](bugs/ready-tasks-fill-memory.md)
- [Tens of thousands of standbys froze a rover](bugs/repeated-put-of-many-packs-freezes-rover.md)
- [Tests of cost failed by chance](bugs/cost-tests-fail-by-chance.md)
- [The advice of `withdraw` hit another plan's results](bugs/withdraw-advice-hits-other-plan.md)
- [The audit excused successors that could not be cancelled](bugs/audit-excuses-too-many-successors.md)
- [The command of 0.5.0 cannot list or get a plan whose results are elsewhere](bugs/previous-command-cannot-list-tasks.md)
- [The comparison of ordinary programs failed now and then](bugs/flaky-comparison-with-rev.md)
- [The console let an edition pass for a full and sound result](bugs/edition-passes-for-full-result.md)
- [The console misread a deadline, showed another plan's bytes, and passed over flagged raw data](bugs/console-misreads-and-misattributes.md)
- [The console misreported some states](bugs/console-misreports.md)
- [The console promised a result that had been deleted](bugs/console-promises-deleted-result.md)
- [The console's orders on a revised plan did something other than they said](bugs/console-orders-miss-revision.md)
- [The console's test matched rows of the wrong table](bugs/flaky-console-row.md)
- [The count of lost packs never falls](bugs/count-of-lost-packs-never-falls.md)
- [The deciding witness accepts both plans of one file](bugs/deciding-witness-accepts-both-rivals.md)
- [The emulator announced a first pass twice](bugs/flaky-emulator-pass.md)
- [The example alerts missed a late flag](bugs/alert-misses-late-flag.md)
- [The feed announced a result that no read would give](bugs/feed-announces-result-behind-unread-plan.md)
- [The feed announced a withdrawn result after a restore](bugs/feed-answers-before-catching-up.md)
- [The feed announced a withdrawn result as final and readable](bugs/feed-announces-withdrawn-result.md)
- [The feed counted stowed raw data as missed results](bugs/feed-counts-stowed-raw-as-missed.md)
- [The feed dropped events in a restart, with `missed` at 0](bugs/feed-loses-events-in-restart.md)
- [The finding that a kind varies came and went](bugs/varying-kind-flickers.md)
- [The fix of vouching stopped bundles that `/bin/sh` runs](bugs/upgrade-stops-bundled-kind.md)
- [The fix of vouching stranded the tasks of a bundle's earlier version](bugs/new-bundle-strands-open-tasks.md)
- [The form for plans kept an old verdict, and wiped new text (W10)](bugs/w10-submit-form.md)
- [The guide's backup erased the only backup of a lost disk](bugs/backup-without-disk-erases-backup.md)
- [The history check reported a pinned copy that records had driven out](bugs/pinned-alarms-on-a-full-disk.md)
- [The history check saw tasks go from saved back to waiting](bugs/flaky-history-of-dice.md)
- [The index of names took the reserve, and the node never started again](bugs/upgrade-index-eats-reserve.md)
- [The last copy was deleted while its plan arrived](bugs/last-copy-deleted-while-plan-arrives.md)
- [The lease of a retired node's old task began again](bugs/ended-lease-begins-again.md)
- [The limits of the manual](bugs/limits-of-the-manual.md)
- [The metrics forgot late tasks](bugs/metrics-forget-late-tasks.md)
- [The node's bound on a heap ended one step of a task unseen](bugs/heap-cap-cuts-accepted-output.md)
- [The node's link got into a result](bugs/link-gets-into-result.md)
- [The only node that could run a task never made a third run](bugs/only-able-node-never-runs-again.md)
- [The outlook gave up on work that others were about to claim](bugs/outlook-gives-up-on-lost-rover.md)
- [The outlook ignored second runs](bugs/outlook-ignores-second-runs.md)
- [The outlook said that a rover had not heard of a plan that it was running (W6)](bugs/w6-unaware-holder.md)
- [The path of `{output}` made runs differ](bugs/output-path-makes-runs-differ.md)
- [The redo of a task that read a short seal's list never ran](bugs/redo-of-short-list-never-ends.md)
- [The report called a destroyed home's finished tasks late, and blamed full links (W8, K25)](bugs/w8-destroyed-home-in-report.md)
- [The report gave wrong figures for amended, empty and namesake plans (W11)](bugs/w11-report-figures.md)
- [The revision of a cancelled repeat read the table that had been redone](bugs/revision-of-cancelled-repeat-misses-redo.md)
- [The revision of a repeat fell back past a sound redo](bugs/revised-repeat-skips-earlier-redo.md)
- [The scrub chased new data and never came round](bugs/scrub-chases-new-data.md)
- [The scrub of a node that restarted often never reached its later packs](bugs/scrub-never-reaches-later-packs.md)
- [The second copy of a lander's data stayed on a rover](bugs/lander-data-never-leaves-rover.md)
- [The small files of a large input lay in memory, uncounted](bugs/small-files-of-input-escape-memory.md)
- [The status of plans that read each other killed a node](bugs/status-of-plans-that-read-each-other-kills-node.md)
- [The status of two plans that read from each other takes a gigabyte](bugs/status-of-interleaved-plans-fills-memory.md)
- [The store of a trial fleet joined the real one](bugs/old-fleets-store-joins-new-fleet.md)
- [The swarm missed a takeover](bugs/takeover-unseen-after-a-power-cut.md)
- [The swarm took late news for a finished task, and excused too much](bugs/swarm-checks-of-failed-tasks.md)
- [The tasks of a revised repeat were late at once](bugs/revised-repeat-born-late.md)
- [The test of a failed sync counted on the page cache](bugs/failed-sync-test-loses-its-cache.md)
- [The tests of bad inodes failed beside other fleets](bugs/bad-inode-tests-fail-by-chance.md)
- [The top bar spoke for a node that had not answered (W9)](bugs/w9-stale-top-bar.md)
- [The traced try missed a join to `$TMPDIR`](bugs/trace-misses-join-to-tmpdir.md)
- [The tracer cut a sure run](bugs/tracer-cuts-sure-run.md)
- [The tracer cut both runs of a correct script](bugs/tracer-cuts-accepted-output.md)
- [The try after a failure was not watched, so a refused write went unseen](bugs/retry-after-failure-is-unwatched.md)
- [The unit did not let a node see beneath a disk outside its folder](bugs/unit-misses-store-behind-link.md)
- [The unit started a node on the old folder beneath its disk](bugs/unit-runs-on-folder-beneath-disk.md)
- [The word `/` in a command opened every file to its tasks](bugs/slash-word-opens-all-files.md)
- [Third copies waited for Earth](bugs/third-copy-waits-for-earth.md)
- [Three redos killed a rover at every start](bugs/redo-of-large-plans-fills-memory.md)
- [Three stalls that new seeds showed, and one false alarm](bugs/stalls-after-restarts.md)
- [timely-retry-of-repeat-lost, and K21](bugs/timely-retry-of-repeat-lost.md)
- [token-handed-to-absent-host](bugs/token-handed-to-absent-host.md)
- [twin-input-never-fetched](bugs/twin-input-never-fetched.md)
- [twin-unreadable-once-print-expires](bugs/twin-unreadable-once-print-expires.md)
- [twins-released-before-upgrade](bugs/twins-released-before-upgrade.md)
- [Two alarms of random loads](bugs/two-alarms-of-random-loads.md)
- [Two correspondents whose clocks were both reset ignore each other](bugs/letters-two-reset-clocks.md)
- [Two distrusted nodes vouched for each other](bugs/distrusted-nodes-vouch-for-each-other.md)
- [Two late disks let a task be accepted twice](bugs/late-disks-accept-twice.md)
- [Two lost landers passed for a cut](bugs/known-two-lost-landers-pass-for-cut.md)
- [Two plans of one file wait for an absent witness](bugs/rivals-wait-for-absent-rover.md)
- [Two plans of one file were both accepted, and stopped each other](bugs/both-rivals-accepted.md)
- [Two plans that needed each other's results waited for good](bugs/cycle-across-plans-waits-for-ever.md)
- [Two retirements in an hour lost released names](bugs/retire-forgets-released-names.md)
- [Two revisions that added one name were no fork](bugs/two-revisions-add-one-name.md)
- [Two sides of a letter link outbid each other's terms](bugs/rival-terms-by-letter.md)
- [two-releases-hide-twin-mismatch](bugs/two-releases-hide-twin-mismatch.md)
- [two-wrong-walls-stop-acceptance](bugs/two-wrong-walls-stop-acceptance.md)
- [Under 1 MB was left after everything had been released](bugs/bytes-left-after-a-release.md)
- [unheard-old-pin-lost-in-upgrade](bugs/unheard-old-pin-lost-in-upgrade.md)
- [unnamed-scratch-escapes-limit](bugs/unnamed-scratch-escapes-limit.md)
- [unpin-overtakes-pin](bugs/unpin-overtakes-pin.md)
- [unpinned-names-use-up-pins](bugs/unpinned-names-use-up-pins.md)
- [unpins-jam-thin-link-for-good](bugs/unpins-jam-thin-link-for-good.md)
- [unsigned-file-splits-plan](bugs/unsigned-file-splits-plan.md)
- [Unsure checks got a sound node blamed](bugs/unsure-checks-blame-a-sound-node.md)
- [unwritten-listing-exits-0](bugs/unwritten-listing-exits-0.md)
- [upgrade-after-hand-edit-locks-init, and init-compares-with-retired-nodes-file](bugs/upgrade-after-hand-edit-locks-init.md)
- [upgrade-forgets-outdated-program](bugs/upgrade-forgets-outdated-program.md)
- [verify-never-fails](bugs/verify-never-fails.md)
- [verify-reruns-for-ever](bugs/verify-reruns-for-ever.md)
- [verify-stuck-after-one-failure](bugs/verify-stuck-after-one-failure.md)
- [verify-waits-for-absent-home](bugs/verify-waits-for-absent-home.md)
- [wait-ends-at-own-restart](bugs/wait-ends-at-own-restart.md)
- [wait-ends-at-restart-while-catching-up](bugs/wait-ends-at-restart-while-catching-up.md)
- [wait-fails-though-raw-input-exists](bugs/wait-fails-though-raw-input-exists.md)
- [wait-hangs-behind-failed-result](bugs/wait-hangs-behind-failed-result.md)
- [wait-hangs-behind-other-plan](bugs/wait-hangs-behind-other-plan.md)
- [wall-reset-prolongs-throttle](bugs/wall-reset-prolongs-throttle.md)
- [warden-and-keeper-killed-together](bugs/warden-and-keeper-killed-together.md)
- [What a relay kept got no third copy](bugs/relay-keeps-data-from-third-copy.md)
- [What the failing mailed seeds were](bugs/mailed-seeds.md)
- [What the slowest swarm seeds spend their time on](bugs/the-slowest-seeds.md)
- [What the small cases hid](bugs/what-the-small-cases-hid.md)
- [Why a real run refused raw data](bugs/slow-receipts.md)
- [Why landers bogged down](bugs/bogging-down.md)
- [wide-unpin-cuts-node-off](bugs/wide-unpin-cuts-node-off.md)
- [wiped-homes-plan-blocks-all-releases](bugs/wiped-homes-plan-blocks-all-releases.md)
- [With no lander left, full relays kept repairs from crossing](bugs/last-relays-fill-and-block-repairs.md)
- [withdrawal-reaches-result-with-other-bytes](bugs/withdrawal-reaches-result-with-other-bytes.md)
- [withdrawn-skipped-task-refuses-gather](bugs/withdrawn-skipped-task-refuses-gather.md)
- [withdrawn-twin-served](bugs/withdrawn-twin-served.md)
- [Without inodes, a keeper deletes its newest release before older ones](bugs/inode-costs-newest-release.md)
- [Without namespaces, a program that falls back when it lacks a semaphore gives no result](bugs/served-semaphore-ends-fallback.md)
- [Without namespaces, a program that ignores a refused semaphore has its short output accepted](bugs/refused-semaphore-cuts-both-runs.md)
- [Without namespaces, a run gives no result if it ends a helper that asked for a semaphore](bugs/ended-helper-that-probed-gives-no-result.md)
- [Without namespaces, a task can renice its node](bugs/task-renices-its-node.md)
- [Without the sandbox, `rmdir ../out` broke every later run of the slot](bugs/removed-folder-breaks-slot.md)
- [Witnesses accepted a rival of a plan whose file they lacked](bugs/unread-rival-accepted-too.md)
- [Witnesses accepted an old round while they lacked the file of the new](bugs/unread-remade-repeat-accepted-twice.md)
- [writer-killed-output-accepted](bugs/writer-killed-output-accepted.md)
- [wrong-clock-loses-pin](bugs/wrong-clock-loses-pin.md)
- [wrong-wall-drops-fetch](bugs/wrong-wall-drops-fetch.md)
- [wrong-wall-loses-standing-cancel](bugs/wrong-wall-loses-standing-cancel.md)
- [wrong-wall-runs-repeats-early](bugs/wrong-wall-runs-repeats-early.md)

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
- [A base closes a task only once two nodes know its run](decisions/two-nodes-know-the-run.md)
- [A bound with slots and link volumes](decisions/roofline.md)
- [A dialled link with delay and real loss](decisions/lossy-dialled-links.md)
- [A hold is announced before anything that could overtake it](decisions/holds-are-announced.md)
- [A lost page of the book is copied back](decisions/pages-are-copied-back.md)
- [A node with no room](decisions/full-nodes.md)
- [A program is what somebody vouched for](decisions/programs-are-vouched-for.md)
- [A put keeps its id](decisions/a-put-keeps-its-id.md)
- [A put reads its file twice](decisions/put-reads-twice.md)
- [A put that finds the file system full makes room, and tries again](decisions/puts-at-the-brim.md)
- [A release covers exactly what was heard of](decisions/exact-releases.md)
- [A repair goes before a first save](decisions/repair-before-a-first-save.md)
- [A retirement is not a loss](decisions/a-retirement-is-not-a-loss.md)
- [A team's runway](decisions/a-teams-runway.md)
- [A time on every dataset](decisions/a-time-on-every-dataset.md)
- [Acceptance by terms](decisions/acceptance-by-terms.md)
- [Adding keys to plans](decisions/plan-keys.md)
- [An idle node](decisions/an-idle-node.md)
- [An undoing names what it undoes](decisions/undoing-names-what-it-undoes.md)
- [Answering planners without holding up the node](decisions/planner-queries.md)
- [Anti-entropy: agreeing on millions of tokens in one contact](decisions/anti-entropy.md)
- [Auditing real processes](decisions/real-process-audit.md)
- [Authors and read-only credentials](decisions/two-teams-on-one-fleet.md)
- [Bundles: a program with its dependencies](decisions/bundles.md)
- [Changing the fleet while it is partitioned](decisions/changing-the-fleet.md)
- [Checking the promises from outside](decisions/history-check.md)
- [Choosing a plan's witnesses](decisions/choosing-witnesses.md)
- [CI runs side by side](decisions/ci-side-by-side.md)
- [Collapsing old state](decisions/collapse.md)
- [Confirming an unsure run](decisions/confirming-unsure-runs.md)
- [Copy tokens](decisions/copy-tokens.md)
- [Driving the core without waiting for the disk](decisions/driver.md)
- [Editions: a gather's result from what has come](decisions/editions.md)
- [Escrow of the right to accept](decisions/escrow-of-acceptance.md)
- [Every wait on something outside the node has an end](decisions/waits-on-the-outside.md)
- [Failure is voted on](decisions/failure-is-voted-on.md)
- [Filing finished work, and flying the year](decisions/filing.md)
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
- [One table of shards, and one migration](decisions/one-migration.md)
- [One word for one thing](decisions/one-word-for-one-thing.md)
- [Other kinds on a running node, and versions side by side](decisions/kinds-without-a-restart.md)
- [Overtaking, and not waiting for a chosen peer](decisions/overtaking.md)
- [Passing urgency task by task](decisions/urgency-by-task.md)
- [Pausing a run](decisions/pausing-a-run.md)
- [Payload, and urgent results](decisions/payload-and-urgent-results.md)
- [Planning from Earth: one-way contacts, relays and a named home](decisions/planning-from-earth.md)
- [Plans stay templates](decisions/templates.md)
- [Processor time that grew with the backlog](decisions/cpu-and-backlog.md)
- [Raw speed: where the time went](decisions/raw-speed.md)
- [Reading and steering plans that react](decisions/reading-plans-that-react.md)
- [Reading the five promises](decisions/reading-the-promises.md)
- [Release, seal and retire](decisions/release-seal-retire.md)
- [Released data waits for two sweeps, or for a need of its room](decisions/sweeps.md)
- [Repeated work, and what a storm leaves behind](decisions/repeats-and-storms.md)
- [Revisions: a corrected file runs only what it changes](decisions/revisions.md)
- [Runs that end without a result](decisions/runs-without-a-result.md)
- [Runs write to memory](decisions/runs-write-to-memory.md)
- [Sandboxing tasks, and what a spawn costs](decisions/sandbox-and-spawn.md)
- [Saying that raw data is lost](decisions/saying-that-raw-data-is-lost.md)
- [Saying which tasks, names and hours a planner means](decisions/planners-selections.md)
- [Scheduling by prices](decisions/prices.md)
- [Several outputs: each is an ordinary task](decisions/several-outputs.md)
- [Sleep and energy](decisions/sleep-and-energy.md)
- [Splitting the node](decisions/splitting-the-node.md)
- [Standing plans](decisions/standing-plans.md)
- [Starting on an old store](decisions/starting-on-an-old-store.md)
- [Stems for data that does not drain](decisions/stems-for-undrained-data.md)
- [Stowing: a lander's memory over many sols](decisions/stowing.md)
- [Submitting ahead](decisions/submitting-ahead.md)
- [Taking over as a plan's home](decisions/taking-over.md)
- [Tasks with many inputs, and where a task runs](decisions/wide-tasks-and-placing.md)
- [Tasks' needs, and pre-emption](decisions/needs-and-preemption.md)
- [The book of names](decisions/book-of-names.md)
- [The console](decisions/console.md)
- [The main job, and the shape that it forced](decisions/main-job.md)
- [The outlook](decisions/outlook.md)
- [The simulator and the swarm](decisions/swarm.md)
- [The swarm draws every command, and judges deletions from its own record](decisions/swarm-sees-deletions.md)
- [Three carriers, and the emulator's datagrams](decisions/letters-carriers.md)
- [Tiny tasks](decisions/tiny-tasks.md)
- [Transport, discovery and link rates](decisions/transport.md)
- [Votes name runs, not hashes](decisions/votes-name-runs.md)
- [What a check cannot see](decisions/what-a-check-cannot-see.md)
- [What a second run cannot catch, and what one run cannot see](decisions/what-a-second-run-cannot-catch.md)
- [What a slot is worth to the rest of the fleet](decisions/scarcity.md)
- [What the API answers, and what it declines to](decisions/api-answers.md)
- [What the outlook could know, and did not say](decisions/outlook-hindrances.md)
- [What the protocol costs, and how close that is to the floor](decisions/protocol-cost.md)
- [What the release archive holds](decisions/the-release-archive.md)
- [What to keep on a full disk](decisions/cache.md)
- [What was announced stays readable](decisions/announced-results-stay-readable.md)
- [When a keeper is away](decisions/overdue-keepers.md)
- [When to claim](decisions/when-to-claim.md)
- [Where bytes live](decisions/store.md)
- [Which bytes cross which link](decisions/hauling.md)
- [Which packs a backlog sends first](decisions/backlog.md)
- [Who runs what: pushing work, pulling it, and how far to trust a rover](decisions/sharing.md)
- [Who sent the signal](decisions/who-sent-the-signal.md)
- [Who waits when a team is cut off, and what a plan says once its witnesses are gone](decisions/who-waits-for-a-team.md)
- [Whose letter is it, and which key reads it?](decisions/letters-envelope-and-keys.md)
- [Work across relays, late work, and the rest of cut-off teams](decisions/relays-and-late-work.md)

## Runs

These are measurements and checks, with their methods.

- [A thousand nodes on fifty machines](runs/fifty-machines.md)
- [A thousand processes on one machine](runs/thousand-processes.md)
- [An independent record under faults, and an upgrade from 0.4.0](runs/an-independent-record.md)
- [Checks after the redesigns of deletion, names, failure, runs and witnesses](runs/checks-after-the-redesigns.md)
- [Flying the year](runs/flying-the-year.md)
- [Old against new](runs/old-against-new.md)
- [Past runs at scale](runs/past-runs-at-scale.md)
- [Past runs for speed](runs/past-runs-for-speed.md)
- [Past runs of the main job](runs/past-runs-of-the-main-job.md)
- [Reading the code against what it relies on](runs/checking-the-documents.md)
- [The figures of the ladder](runs/figures-of-the-ladder.md)
- [The targets of 0.5.0, met and missed](runs/targets-of-0.5.0.md)
- [What 0.5.0 deleted, and what it added](runs/mechanisms-of-0.5.0.md)
- [What delay a link can bear](runs/long-delays.md)
- [What release 0.4.0 fixed, and what that cost](runs/what-0.4.0-fixed.md)
- [Where the payload goes](runs/where-the-payload-goes.md)
- [Where urgent results for Earth lose their time](runs/urgent-results-for-earth.md)

## Bugs

Each page has what was seen, and its cause. [The known issues](../docs/known-issues.md) list those that are still open.

- ["Only one copy" counted more datasets than it listed (W4)](bugs/w4-only-one-copy-count.md)
- [`--json` printed two values, half a value or none](bugs/json-output-not-one-value.md)
- [`--rekey` revoked the wrong key](bugs/rekey-revokes-wrong-key.md)
- [`--timeout` did not end a command whose node was silent](bugs/timeout-ignored-by-silent-node.md)
- [`amend` could apply its deadline and not its priority](bugs/amend-half-applied.md)
- [`fsck` refused a store on a read-only file system](bugs/fsck-refuses-read-only-store.md)
- [`fsck` took a lost database for a wrong path](bugs/fsck-calls-lost-database-bad-input.md)
- [`get --hash` did not fetch](bugs/get-by-hash-never-fetches.md)
- [`get --plan` called a plan that was on its way bad input](bugs/get-of-a-plan-on-its-way.md)
- [`get --plan` exited 2 when every task was skipped](bugs/get-plan-fails-when-all-skipped.md)
- [`init` checked no change that was made in the signed file itself](bugs/init-in-place-skips-role-check.md)
- [`ls --unsaved` left out accepted results](bugs/unsaved-omits-accepted-results.md)
- [`nodes` left records out of a disk's use (K22)](bugs/k22-disk-use-leaves-out-records.md)
- [`put --wait` said "saved" of a released copy](bugs/put-wait-saved-on-released-copy.md)
- [`put --wait` waited for ever for data that had drained](bugs/put-wait-misses-drained-data.md)
- [`usage` counted copies as datasets](bugs/usage-counts-copies-as-datasets.md)
- [`why` listed pins on retired nodes](bugs/why-lists-retired-pins.md)
- [A bad sector under `FORMAT` or `commits` stopped a node](bugs/bad-sector-under-format-stops-node.md)
- [A bad sector under a last copy blocked its task and a repeated put for good](bugs/bad-sector-blocks-rerun-and-put.md)
- [A clash went unflagged where only rovers link a large fleet's landers](bugs/clash-across-rovers-in-a-large-fleet.md)
- [A closed pipe turned a failure into exit 0](bugs/closed-pipe-turns-failure-into-0.md)
- [A copy that pauses](bugs/a-copy-that-pauses.md)
- [A copy with a bad inode still counted as saved](bugs/bad-inode-still-counts-as-saved.md)
- [A cut archive was taken, and a whole one was not found in place](bugs/tar-trees-misjudged.md)
- [A cut copy of the fleet file stopped a node at its next start](bugs/cut-copy-of-fleet-file-stops-node.md)
- [A delivered result could not be read once a duplicate was accepted](bugs/delivered-result-unreadable-after-duplicate.md)
- [A displaced input was not fetched again before a cut](bugs/displaced-input-not-fetched-before-cut.md)
- [A disputed task read `failed`, and ran again](bugs/disagreement-reads-failed-and-runs-again.md)
- [A far rover made a second plan of a file whose plan it listed](bugs/far-rover-doubles-known-plan.md)
- [A far rover sealed a folder of results, and their readers were skipped](bugs/far-seal-skips-readers-of-results.md)
- [A finished plan's outlook put late tasks in the wrong priority (W5)](bugs/w5-late-count-spread-evenly.md)
- [A fleet file that was copied to one node reached all](bugs/copy-to-one-node-reaches-all.md)
- [A full host fetched inputs for ever, and ran nothing](bugs/inputs-drive-each-other-out.md)
- [A home that forgot its takeover never announced its stowed results](bugs/rolled-back-heir-announces-nothing-stowed.md)
- [A lander deleted pinned data for transfers that had yet to come](bugs/room-for-transfers-that-never-come.md)
- [A lander that was met once is no way up](bugs/lapsed-links-are-no-way-up.md)
- [A last copy waited 29 hours for a lander (K13)](bugs/k13-a-last-copy-waited-for-a-lander.md)
- [A late retry was misjudged on a node that knew no later repeat](bugs/late-retry-of-repeat-misjudged.md)
- [A letter from a disk that is lost reads as saved](bugs/saved-by-a-letter-from-a-lost-disk.md)
- [A log that was cut short freed sound datasets](bugs/lost-log-frees-sound-items.md)
- [A long name that did not start in UTF-8 could not be packed](bugs/long-foreign-name-fails-folder.md)
- [A lost plan stopped every release](bugs/lost-plan-blocks-all-releases.md)
- [A lost run counted as too large, on the word of an estimate](bugs/lost-run-counts-as-too-large.md)
- [A node acknowledged bytes that it wrote to a deleted file](bugs/acks-into-deleted-file.md)
- [A node of the browser tests never started](bugs/browser-tests-lose-their-ports.md)
- [A node that had deleted a large dataset never started after damage](bugs/repair-fails-after-any-deletion.md)
- [A pack that was closed on a full disk never got its backup](bugs/full-disk-drops-backup-for-good.md)
- [A passing read error deleted the only copy](bugs/read-error-deletes-only-copy.md)
- [A peer said that a halted run was running](bugs/halted-run-reads-as-running.md)
- [A pin is not met over two hops by letter](bugs/pin-unmet-over-two-hops.md)
- [A pinned last copy was evicted](bugs/pinned-last-copy-evicted.md)
- [A plan came without its tokens](bugs/plan-without-tokens.md)
- [A plan that named two retired witnesses was taken, and never accepted](bugs/retired-witnesses-block-plan.md)
- [A power cut during `get` left empty files at their names](bugs/power-cut-empties-fetched-files.md)
- [A put after a release that its node has not heard of](bugs/put-after-unheard-release.md)
- [A put over HTTP/1.0 stored no bytes, and a name that is not UTF-8 became another](bugs/put-over-http-1-0-stores-nothing.md)
- [A put was refused beside stowed cache](bugs/put-refused-beside-stowed-cache.md)
- [A put was thrown away in favour of a rotten copy](bugs/put-discarded-for-rotten-copy.md)
- [A release deleted the inputs of a standing plan's later repeats](bugs/release-ignores-later-repeats.md)
- [A release deletes the inputs of a plan that the keepers have not heard of (K14)](bugs/k14-unheard-plan.md)
- [A release froze the landers beside standing plans](bugs/standing-plans-freeze-release.md)
- [A release froze the landers once a standing plan had often been paused](bugs/paused-standing-plan-freezes-release.md)
- [A release with `?dry_run=true` deleted the data](bugs/unknown-parameter-still-releases.md)
- [A repair freed a sound dataset whose file had a deleted pack's number](bugs/repair-frees-reused-file.md)
- [A repeated `put -` bound the name to no bytes](bugs/repeated-put-of-stdin-stores-nothing.md)
- [A repeated put stayed unsaved for long after a stall](bugs/standby-waits-without-a-limit.md)
- [A restore revives released data](bugs/restore-revives-released-data.md)
- [A retry waited for a node that would never run it](bugs/retry-waits-for-node-that-never-runs-it.md)
- [A retry was confirmed for repeats that are never made](bugs/retry-of-past-repeats.md)
- [A rover had its tokens, but not their shared input](bugs/shared-input-comes-late.md)
- [A second `get` was blocked by the first one's file](bugs/second-get-blocked-by-own-file.md)
- [A second copy waited after its receiver was full for a moment](bugs/second-copy-waits-after-a-full-moment.md)
- [A short gather passed for whole if it was released before its verdict](bugs/short-gather-released-before-its-verdict.md)
- [A skip did not spread to a far basin's plan](bugs/far-task-never-skipped.md)
- [A slow refusal, and a disk over its `storage`](bugs/two-faults-of-puts.md)
- [A small fleet that grew could make two plans of one file](bugs/growing-fleet-splits-plan.md)
- [A small node stands idle between tasks](bugs/small-node-idles-between-tasks.md)
- [A sound task read `failed`, and then finished](bugs/lost-task-reads-failed-and-then-finishes.md)
- [A task deleted its own input to make room for its output](bugs/one-crash-makes-task-evict-its-input.md)
- [A task drove out its own input](bugs/task-drives-out-its-own-input.md)
- [A task for an added node read `failed` where the fleet file lacked that node](bugs/task-of-added-node-reads-failed.md)
- [A task read `failed` for disagreement, and a late run then settled it (open)](bugs/given-up-run-settles-failed-task.md)
- [A task read `failed` on a provisional input, and then finished](bugs/failed-on-provisional-input-then-finishes.md)
- [A task reads `failed` until its node is shown to be at fault](bugs/failure-excused-after-it-was-reported.md)
- [A task stayed failed on a wrong run that had been released](bugs/released-wrong-run-never-refused.md)
- [A task's page cancelled another plan's task (W7)](bugs/w7-order-for-other-plan.md)
- [A team that was cut off could not evict](bugs/cut-off-team-cannot-evict.md)
- [accepted-on-deleted-run-has-one-copy](bugs/accepted-on-deleted-run-has-one-copy.md)
- [Alarms of the history check (K27)](bugs/k27-alarms-of-the-history-check.md)
- [ambiguous-unmade-repeat](bugs/ambiguous-unmade-repeat.md)
- [amend-of-repeats-half-applied](bugs/amend-of-repeats-half-applied.md)
- [An exchange that left one side level never ended](bugs/one-sided-level-jams-link-for-good.md)
- [An idle reader of one dataset kept all of a deleted pack on the disk](bugs/idle-reader-pins-deleted-pack.md)
- [An interrupted `get` left its draft for good](bugs/interrupted-get-leaves-draft.md)
- [An older database went unnoticed just after the upgrade](bugs/older-database-unnoticed-after-upgrade.md)
- [An open quote in a CSV file swallowed the rows below it](bugs/csv-open-quote-drops-rows.md)
- [An order from the console changed tasks that it had not counted (W1)](bugs/w1-order-for-uncounted-tasks.md)
- [An order went to the filter before the one that was shown (W3)](bugs/w3-order-for-old-filter.md)
- [Backup manifests took a node past its `storage`](bugs/backups-overrun-storage.md)
- [built-on-short-gather-served](bugs/built-on-short-gather-served.md)
- [built-on-unaccepted-flag-served](bugs/built-on-unaccepted-flag-served.md)
- [built-on-withdrawn-twin-served](bugs/built-on-withdrawn-twin-served.md)
- [cancel-hits-old-plan-of-same-name](bugs/cancel-hits-old-plan-of-same-name.md)
- [cancel-hits-replaced-standing-plan](bugs/cancel-hits-replaced-standing-plan.md)
- [cancel-overtakes-plan](bugs/cancel-overtakes-plan.md)
- [cancel-overtakes-retry](bugs/cancel-overtakes-retry.md)
- [cancelled-twin-plan-blocks-reader](bugs/cancelled-twin-plan-blocks-reader.md)
- [cancelled-verify-shown-as-saved](bugs/cancelled-verify-shown-as-saved.md)
- [claim-waits-for-absent-keeper, and inputs-only-on-throttled-nodes](bugs/claim-waits-for-absent-keeper.md)
- [clash-unflagged-after-fleet-grows](bugs/clash-unflagged-after-fleet-grows.md)
- [closed-stdin-stores-empty-data](bugs/closed-stdin-stores-empty-data.md)
- [console-denies-raw-mismatch](bugs/console-denies-raw-mismatch.md)
- [content-range-put-stores-the-rest](bugs/content-range-put-stores-the-rest.md)
- [cp-of-hole-to-stdout-accepted-wrong](bugs/cp-of-hole-to-stdout-accepted-wrong.md)
- [csv-ditto-marks-drop-rows](bugs/csv-ditto-marks-drop-rows.md)
- [csv-long-row-drops-input](bugs/csv-long-row-drops-input.md)
- [cut-contact-relists-all-for-good](bugs/cut-contact-relists-all-for-good.md)
- [cut-off-node-holds-sound-program, upgrade-holds-program-with-slash-word](bugs/cut-off-node-holds-sound-program.md)
- [cut-off-node-runs-old-program-after-two-changes](bugs/cut-off-node-runs-old-program-after-two-changes.md)
- [cut-off-team-waits-to-claim](bugs/cut-off-team-waits-to-claim.md)
- [cut-transfer-never-resumes](bugs/cut-transfer-never-resumes.md)
- [data-never-crosses-a-lander](bugs/data-never-crosses-a-lander.md)
- [deep-scratch-never-removed](bugs/deep-scratch-never-removed.md)
- [Deleting on the word of a node that has lost its disk (K13)](bugs/k13-deleting-on-a-lost-copy.md)
- [delivered-result-deleted-unread](bugs/delivered-result-deleted-unread.md)
- [dev-stdout-program-waits-for-helper](bugs/dev-stdout-program-waits-for-helper.md)
- [dev-stdout-word-runs-old-program](bugs/dev-stdout-word-runs-old-program.md)
- [earlier-signed-file-wins](bugs/earlier-signed-file-wins.md)
- [earlier-standing-order-wins](bugs/earlier-standing-order-wins.md)
- [edited-fleet-file-taken-for-cut](bugs/edited-fleet-file-taken-for-cut.md)
- [empty-gather-accepted-in-large-fleet](bugs/empty-gather-accepted-in-large-fleet.md)
- [Enter closed the Amend dialog and sent nothing (W2)](bugs/w2-enter-drops-amendment.md)
- [Exit 2 after a change, and exit 1 for a node that died](bugs/exit-codes-mislead-scripts.md)
- [failed-for-no-room-then-finishes](bugs/failed-for-no-room-then-finishes.md)
- [failed-version-then-accepted](bugs/failed-version-then-accepted.md)
- [Far nodes served work that was built on a withdrawn or flagged name](bugs/far-nodes-serve-work-on-withdrawn.md)
- [Far rovers served a name that had two contents](bugs/far-rover-serves-clashing-name.md)
- [fast-clock-outranks-later-orders](bugs/fast-clock-outranks-later-orders.md)
- [fetch-used-up-by-losing-run](bugs/fetch-used-up-by-losing-run.md)
- [final-event-for-unreadable-twin](bugs/final-event-for-unreadable-twin.md)
- [first-init-checks-no-roles](bugs/first-init-checks-no-roles.md)
- [flagged-twin-not-here-for-ever](bugs/flagged-twin-not-here-for-ever.md)
- [fleet-file-refused-for-good](bugs/fleet-file-refused-for-good.md)
- [fleet-numbers-lose-digits](bugs/fleet-numbers-lose-digits.md)
- [folder-and-file-clash-unflagged](bugs/folder-and-file-clash-unflagged.md)
- [folder-output-full-disk-fails-task](bugs/folder-output-full-disk-fails-task.md)
- [fortran-open-of-stdout-fails](bugs/fortran-open-of-stdout-fails.md)
- [founders-cannot-accept-alone](bugs/founders-cannot-accept-alone.md)
- [Four reasons for "no sound term after the calm"](bugs/terms-after-a-calm.md)
- [Full landers could not let go of released data](bugs/full-landers-deadlock-releases.md)
- [full-disk-cuts-accepted-output](bugs/full-disk-cuts-accepted-output.md)
- [full-file-system-keeps-stowed-cache](bugs/full-file-system-keeps-stowed-cache.md)
- [gather-never-claimed](bugs/gather-never-claimed.md)
- [gather-refused-for-unread-input](bugs/gather-refused-for-unread-input.md)
- [half-copied-program-runs](bugs/half-copied-program-runs.md)
- [half-copy-at-first-start-runs](bugs/half-copy-at-first-start-runs.md)
- [held-release-fills-landers-reserve](bugs/held-release-fills-landers-reserve.md)
- [Idle connections with no credential stopped a node](bugs/k23-idle-connections.md)
- [inputs-only-on-slotless-nodes](bugs/inputs-only-on-slotless-nodes.md)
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
- [large-csv-plan-freezes-node](bugs/large-csv-plan-freezes-node.md)
- [large-write-hides-full-disk](bugs/large-write-hides-full-disk.md)
- [late-mismatch-never-flagged, and K3](bugs/late-mismatch-never-flagged.md)
- [late-name-freezes-fleet](bugs/late-name-freezes-fleet.md)
- [late-twin-never-compared](bugs/late-twin-never-compared.md)
- [late-writer-empty-output-accepted](bugs/late-writer-empty-output-accepted.md)
- [ldconfig-fails-tasks-for-good](bugs/ldconfig-fails-tasks-for-good.md)
- [lifted-pin-revives-released-data](bugs/lifted-pin-revives-released-data.md)
- [lineage-freezes-node](bugs/lineage-freezes-node.md)
- [local-bar-retires-everywhere](bugs/local-bar-retires-everywhere.md)
- [logs-hide-failed-twin](bugs/logs-hide-failed-twin.md)
- [long-data-path-fails-manager](bugs/long-data-path-fails-manager.md)
- [Loops and stalls of full nodes](bugs/loops-of-full-nodes.md)
- [manifests-fill-every-contact](bugs/manifests-fill-every-contact.md)
- [manual-trap-fails-in-sh](bugs/manual-trap-fails-in-sh.md)
- [memory-limit-ends-with-main-thread](bugs/memory-limit-ends-with-main-thread.md)
- [mismatch-unflagged-after-30-sols, and wrong-wall-drops-fingerprints](bugs/mismatch-unflagged-after-30-sols.md)
- [named-path-opens-private-files](bugs/named-path-opens-private-files.md)
- [newer-version-shown-as-failed](bugs/newer-version-shown-as-failed.md)
- [No run of over 100 ms gave a result, on one host](bugs/history-test-on-another-host.md)
- [no-inodes-cuts-accepted-output](bugs/no-inodes-cuts-accepted-output.md)
- [no-inodes-stops-node](bugs/no-inodes-stops-node.md)
- [no-inotify-watch-stops-tasks](bugs/no-inotify-watch-stops-tasks.md)
- [Nodes that restart within a few round trips](bugs/restarts-and-letters.md)
- [Numbers in a plan reached the program with other digits](bugs/numbers-in-args-are-changed.md)
- [Old releases froze a submission](bugs/old-releases-freeze-submit.md)
- [old-program-runs-after-late-mount](bugs/old-program-runs-after-late-mount.md)
- [old-program-runs-after-upgrade](bugs/old-program-runs-after-upgrade.md)
- [old-program-runs-as-new-version](bugs/old-program-runs-as-new-version.md)
- [old-program-runs-while-named-file-away](bugs/old-program-runs-while-named-file-away.md)
- [old-seals-freeze-fleet-at-submit](bugs/old-seals-freeze-fleet-at-submit.md)
- [old-short-gather-served-after-upgrade](bugs/old-short-gather-served-after-upgrade.md)
- [One bad bit stopped a node for good](bugs/one-bad-bit-stops-node.md)
- [One bad inode stopped a node for good](bugs/bad-inode-stops-node.md)
- [One bit in the schema erased every dataset](bugs/schema-bit-erases-all-data.md)
- [Open faults that have no test](bugs/open-without-a-test.md)
- [outer-seal-hides-short-seal](bugs/outer-seal-hides-short-seal.md)
- [own-ctime-thrown-away](bugs/own-ctime-thrown-away.md)
- [own-scratch-hides-full-disk](bugs/own-scratch-hides-full-disk.md)
- [own-write-rerun-for-ever](bugs/own-write-rerun-for-ever.md)
- [passed-over-run-fails-then-accepted](bugs/passed-over-run-fails-then-accepted.md)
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
- [program-swapped-mid-run](bugs/program-swapped-mid-run.md)
- [put-counted-twice-on-small-file-system](bugs/put-counted-twice-on-small-file-system.md)
- [put-deletes-last-copy-while-plan-arrives](bugs/put-deletes-last-copy-while-plan-arrives.md)
- [put-of-released-result-lost](bugs/put-of-released-result-lost.md)
- [put-wait-of-pipe-exits-4](bugs/put-wait-of-pipe-exits-4.md)
- [Puts whose client had gone silent held the disk](bugs/abandoned-puts-hold-the-disk.md)
- [Python's `put` stored half of a download](bugs/python-cut-download-saved-as-whole.md)
- [Python's `put` stored the text of a path](bugs/python-put-stores-the-path.md)
- [Python's repeated put stored the rest of a file](bugs/python-repeated-put-truncates.md)
- [python-download-put-saves-nothing](bugs/python-download-put-saves-nothing.md)
- [python-gzip-stream-put-truncates](bugs/python-gzip-stream-put-truncates.md)
- [raised-version-strands-open-plans](bugs/raised-version-strands-open-plans.md)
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
- [released-raw-hides-clash-with-plan](bugs/released-raw-hides-clash-with-plan.md)
- [released-results-refuse-raw-put](bugs/released-results-refuse-raw-put.md)
- [released-run-on-losing-input-blocks-task](bugs/released-run-on-losing-input-blocks-task.md)
- [released-twin-hides-kept-result](bugs/released-twin-hides-kept-result.md)
- [renewed-fetch-lost-in-restart](bugs/renewed-fetch-lost-in-restart.md)
- [reopened-stdout-writes-at-wrong-place](bugs/reopened-stdout-writes-at-wrong-place.md)
- [repeated-put-drops-attributes](bugs/repeated-put-drops-attributes.md)
- [repeated-put-wait-loops-again](bugs/repeated-put-wait-loops-again.md)
- [repeated-put-wait-never-saved](bugs/repeated-put-wait-never-saved.md)
- [replaced-program-blocks-other-kinds](bugs/replaced-program-blocks-other-kinds.md)
- [replaced-repeat-holds-data-for-good](bugs/replaced-repeat-holds-data-for-good.md)
- [restart-makes-newer-program-the-rollbacks](bugs/restart-makes-newer-program-the-rollbacks.md)
- [restart-summary-cuts-node-off](bugs/restart-summary-cuts-node-off.md)
- [Restarts froze what a node had learned of its links](bugs/restarts-freeze-learned-waits.md)
- [Restarts stopped data from draining](bugs/restarts-stop-data-draining.md)
- [retried-verify-never-finishes](bugs/retried-verify-never-finishes.md)
- [retry-after-a-release](bugs/retry-after-a-release.md)
- [reverted-program-never-runs](bugs/reverted-program-never-runs.md)
- [role-change-splits-plan](bugs/role-change-splits-plan.md)
- [rollback-runs-newer-program](bugs/rollback-runs-newer-program.md)
- [rollback-signs-other-program](bugs/rollback-signs-other-program.md)
- [Rot in one dataset deleted the sound ones of its pack](bugs/rot-deletes-sound-neighbours.md)
- [Rot in the book's index](bugs/rot-in-the-books-index.md)
- [Rot on a full node was never repaired](bugs/rot-never-repaired-on-full-node.md)
- [rot-undoes-release](bugs/rot-undoes-release.md)
- [rover-chain-drops-plan](bugs/rover-chain-drops-plan.md)
- [Rows above the header were dropped, and a commented row ran](bugs/csv-rows-taken-for-titles.md)
- [runtimes-need-closed-paths](bugs/runtimes-need-closed-paths.md)
- [same-file-refused-after-upgrade](bugs/same-file-refused-after-upgrade.md)
- [scrub-reads-the-cache](bugs/scrub-reads-the-cache.md)
- [seal-lists-rotted-frame](bugs/seal-lists-rotted-frame.md)
- [seal-of-rescued-names](bugs/seal-of-rescued-names.md)
- [seal-omits-saved-frame](bugs/seal-omits-saved-frame.md)
- [seal-skips-readers-of-real-output](bugs/seal-skips-readers-of-real-output.md)
- [Second copies crowd out new raw data (K1)](bugs/k1-second-copies-crowd-out-raw-data.md)
- [second-withdrawal-ignored](bugs/second-withdrawal-ignored.md)
- [Seeds that still fail](bugs/seeds-that-still-fail.md)
- [seeking-stdout-now-fails](bugs/seeking-stdout-now-fails.md)
- [shared-memory-hits-output-limit](bugs/shared-memory-hits-output-limit.md)
- [short-gather-released-never-flagged](bugs/short-gather-released-never-flagged.md)
- [signal-interrupts-held-opening](bugs/signal-interrupts-held-opening.md)
- [signed-program-never-replaced](bugs/signed-program-never-replaced.md)
- [signed-program-not-replaced-after-unsigned-file](bugs/signed-program-not-replaced-after-unsigned-file.md)
- [Six faults of stored data, most from one sign for two histories](bugs/one-sign-for-two-histories.md)
- [Six smaller faults of the console (W12)](bugs/w12-smaller-console-faults.md)
- [skip-overtakes-pin, and cancel-waits-behind-seals](bugs/skip-overtakes-pin.md)
- [skipped-twin-hides-real-output](bugs/skipped-twin-hides-real-output.md)
- [small-file-system-fetches-nothing](bugs/small-file-system-fetches-nothing.md)
- [small-files-hide-full-disk](bugs/small-files-hide-full-disk.md)
- [standing-plan-waits-for-absent-rover](bugs/standing-plan-waits-for-absent-rover.md)
- [Starting without a free inode](bugs/starting-without-inodes.md)
- [stdout-file-in-work-folder](bugs/stdout-file-in-work-folder.md)
- [Stowed data was still "saved" after its other keeper was retired](bugs/stowed-still-saved-after-loss.md)
- [suspension-cuts-accepted-output](bugs/suspension-cuts-accepted-output.md)
- [Tasks that were accepted on time were counted as late](bugs/on-time-tasks-counted-late.md)
- [Tests of cost failed by chance](bugs/cost-tests-fail-by-chance.md)
- [The console misread a deadline, showed another plan's bytes, and passed over flagged raw data](bugs/console-misreads-and-misattributes.md)
- [The feed dropped events in a restart, with `missed` at 0](bugs/feed-loses-events-in-restart.md)
- [The form for plans kept an old verdict, and wiped new text (W10)](bugs/w10-submit-form.md)
- [The history check reported a pinned copy that records had driven out](bugs/pinned-alarms-on-a-full-disk.md)
- [The last copy was deleted while its plan arrived](bugs/last-copy-deleted-while-plan-arrives.md)
- [The limits of the manual](bugs/limits-of-the-manual.md)
- [The outlook said that a rover had not heard of a plan that it was running (W6)](bugs/w6-unaware-holder.md)
- [The report called a destroyed home's finished tasks late, and blamed full links (W8, K25)](bugs/w8-destroyed-home-in-report.md)
- [The report gave wrong figures for amended, empty and namesake plans (W11)](bugs/w11-report-figures.md)
- [The scrub of a node that restarted often never reached its later packs](bugs/scrub-never-reaches-later-packs.md)
- [The second copy of a lander's data stayed on a rover](bugs/lander-data-never-leaves-rover.md)
- [The swarm missed a takeover](bugs/takeover-unseen-after-a-power-cut.md)
- [The swarm took late news for a finished task, and excused too much](bugs/swarm-checks-of-failed-tasks.md)
- [The test of a failed sync counted on the page cache](bugs/failed-sync-test-loses-its-cache.md)
- [The tests of bad inodes failed beside other fleets](bugs/bad-inode-tests-fail-by-chance.md)
- [The top bar spoke for a node that had not answered (W9)](bugs/w9-stale-top-bar.md)
- [Three stalls that new seeds showed, and one false alarm](bugs/stalls-after-restarts.md)
- [timely-retry-of-repeat-lost, and K21](bugs/timely-retry-of-repeat-lost.md)
- [token-handed-to-absent-host](bugs/token-handed-to-absent-host.md)
- [twin-input-never-fetched](bugs/twin-input-never-fetched.md)
- [twin-unreadable-once-print-expires](bugs/twin-unreadable-once-print-expires.md)
- [twins-released-before-upgrade](bugs/twins-released-before-upgrade.md)
- [two-releases-hide-twin-mismatch](bugs/two-releases-hide-twin-mismatch.md)
- [two-wrong-walls-stop-acceptance](bugs/two-wrong-walls-stop-acceptance.md)
- [Under 1 MB was left after everything had been released](bugs/bytes-left-after-a-release.md)
- [unheard-old-pin-lost-in-upgrade](bugs/unheard-old-pin-lost-in-upgrade.md)
- [unnamed-scratch-escapes-limit](bugs/unnamed-scratch-escapes-limit.md)
- [unpin-overtakes-pin](bugs/unpin-overtakes-pin.md)
- [unpinned-names-use-up-pins](bugs/unpinned-names-use-up-pins.md)
- [unpins-jam-thin-link-for-good](bugs/unpins-jam-thin-link-for-good.md)
- [unsigned-file-splits-plan](bugs/unsigned-file-splits-plan.md)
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
- [What the failing mailed seeds were](bugs/mailed-seeds.md)
- [What the slowest swarm seeds spend their time on](bugs/the-slowest-seeds.md)
- [What the small cases hid](bugs/what-the-small-cases-hid.md)
- [Why a real run refused raw data](bugs/slow-receipts.md)
- [Why landers bogged down](bugs/bogging-down.md)
- [wide-unpin-cuts-node-off](bugs/wide-unpin-cuts-node-off.md)
- [wiped-homes-plan-blocks-all-releases](bugs/wiped-homes-plan-blocks-all-releases.md)
- [withdrawal-reaches-result-with-other-bytes](bugs/withdrawal-reaches-result-with-other-bytes.md)
- [withdrawn-skipped-task-refuses-gather](bugs/withdrawn-skipped-task-refuses-gather.md)
- [withdrawn-twin-served](bugs/withdrawn-twin-served.md)
- [writer-killed-output-accepted](bugs/writer-killed-output-accepted.md)
- [wrong-clock-loses-pin](bugs/wrong-clock-loses-pin.md)
- [wrong-wall-runs-repeats-early](bugs/wrong-wall-runs-repeats-early.md)

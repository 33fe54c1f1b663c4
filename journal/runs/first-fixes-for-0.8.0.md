# The first fixes for 0.8.0

Models did all of this: the fixes, the tests, and the testing. Each bug has [its own page](../README.md#bugs), and those that are open are in [the known issues](../../docs/known-issues.md).

## What was done

Testers had shown 122 bugs in 0.7.0, from thirteen mistakes. Each mistake has a page, or is in its bugs' pages:
[rounds](../decisions/rounds-are-one-class.md), [the latest input](../decisions/which-input-is-the-latest.md), [doubts and checks](../decisions/doubts.md), [tries](../decisions/one-judge-for-a-try.md),
[stores](../decisions/which-store-a-node-runs-on.md), [room](../decisions/one-ladder.md), [third copies](../decisions/a-holders-own-word.md), [windows](../decisions/windows.md), [links](../decisions/bulk-is-paced.md),
[large fleets](../decisions/every-fact-to-every-node.md) and [large items](../decisions/passes-over-large-items.md). Disk format 1.9 and wire 9 came with them.

| Testers | Code | Finds | Fixed | Partly | Open |
| --- | --- | --- | --- | --- | --- |
| Three, on the core, the limits and the operator's tools | 0.7.0 | 19 | 17 | 1 | 1 |
| Six, on the fixes | 7db12b67 and afc9b18a | 23 | 19 | 2 | 2 |
| One, on the fixes of those | a092a5c0 | 3 | 1 | 1 | 1 |

Of the last 26, 18 were caused by a fix. One of those lost data, one hid it, and seven gave a wrong answer. [One fix was undone](../bugs/printing-program-cut-at-dot.md).
No tester has tried the commits after a092a5c0, which mend the runner's guards, forks, held reads, endless sales and cut outputs.

Of the 122, these are still open: new-plans-block-known-tokens, printing-program-cut-at-dot, cut-off-home-waits-for-absent-holders, known-last-lander-forgets-name,
known-task-fails-beside-sound-result and known-absent-rover-costs-team-votes. revised-repeat-misses-redo only warns.

On a release build of 1c85c272, 152 scripts of these bugs ended as expected: those of open bugs showed them, and the others did not. But pinned-repeat-undoes-release, which is open and a race, did not show.
That leaves out the last three finds, which ran
on later builds, and those that boot systemd. Of these, slice-limit-cuts-accepted-run was not run with its fix.

## The main job

These are **simulated**, one run each, on `corvid gen --sols 1 --seed 313 --regime NAME`, of 200,010 tasks. All six audits were clean. The processor times are from a busy machine.

| Regime | On time, 0.7.0 | a092a5c0 | Metadata, 0.7.0 | a092a5c0 | CPU, 0.7.0 | a092a5c0 |
| --- | --- | --- | --- | --- | --- | --- |
| `reference` | 198,787 | 198,785 | 256 MB | 256 MB | 110 s | 112 s |
| `thin` | 189,467 | 189,426 | 262 MB | 264 MB | 140 s | 144 s |
| `tactical` | 117,810 | 117,623 | 314 MB | 314 MB | 143 s | 151 s |

docs/measurements.md is still of 0.7.0. Nothing was timed on a quiet machine, and neither the sol of real scripts nor 1,000 real processes was run.

## Clients' records

On a092a5c0, an upgrade from 0.7.0 under load was clean. A run with two losses raised one `answers_last`, which matches a false alarm that tests/record lists. On 7db12b67, a run on thin links was clean.
[The new seeds](seeds-of-0.8.0.md) had seven failures, of which two are fixed.

## What users pay

The changelog has a step for each change that can break a program. These are the larger costs:

- A node on its spare store, or that reports a covered one, is absent for votes and releases until its operator acts. [Two false alarms](../bugs/moved-node-abstains-for-good.md) can cause that.
- Every put from a share or FUSE waits 10 s.
- A plan may take 192 MiB of memory, and all large ones 384 MiB. Four sols written out as CSV, at 29 MB each, fill that.
- A nearly full rover refuses repeated puts, and stops computing sooner.
- A result waits for its plan's file, and [some wait for another plan's](../bugs/unread-plan-blocks-unrelated-reads.md), which is a new exception to promise 4.

## Promises and checks that changed

| Change | Stricter or weaker |
| --- | --- |
| The audit and the history no longer excuse a fleet of over 128 nodes. The audit fails on a right, older result that is flagged, and the swarm on a wrong one that escapes a `distrust` | Stricter |
| Five rows have left "What no system can avoid". One is fixed, and four are known issues | Stricter |
| A third copy counts only by its holder's current word | Stricter |
| A seal beside a covered store needs `--count` or `--partial` | Weaker |
| A result that comes into doubt late gets up to 12 more hours before it is flagged | Weaker |
| A bundle lists sorted only where overlayfs can write to its disk. A task can list the names of a store inside its readable folder | Weaker |
| The feed's `missed` for stowed results is "at least 1", and not their count | Weaker |
| [The hasty retrial](../bugs/open-without-a-test.md) has lost its failing test, and the forgotten name has a script in place of its seed | Weaker |

Second readers found nine tests that had become weaker, and [they were restored](checks-changed-for-0.8.0.md). These later changes had no second reader: `grants::gaps` now expects an unsure run where it expected no result,
`many_small_inputs_…` states more memory, and the test of copied keys leaves out the notes of mounts. Abstaining witnesses and the hold beside an unread rival only withhold votes, and had no model check.
The first now has one, which fails if such a witness answers. The second has none, since the model has only one plan.

Not every new test was seen to fail without its fix. For these, only a script showed the bug: long listings, the search in turns, chained plans' status, the two late disks, unread rivals,
`--ran-on` across revisions, a second `distrust`, another kernel, late tasks in the metrics, rot in an item that is sent in parts, and a changed file in `/etc` that stops long tasks.
The mark on reads in doubt, the ladder's cases with pins, and the swarm's comparison of `status` with the disks were never seen to fail. The early refusal of a huge revision has no test.

## Not begun

- Early refusal of raw data, the two untraced alarms about evictions and power cuts, and most other bugs that were known in 0.7.0.
- Resumable lists, and ballast in the swarm. The ladder and repeated puts have staged tests, but no check in the swarm.
- The checks that 0.7.0 had eased, but for the lead of repeats. The further stories of the record.
- A shorter manual. It has grown by 750 words, mostly since the known issues now list bugs that they had lacked.
- Tests for [many open bugs](../bugs/open-without-a-test.md).

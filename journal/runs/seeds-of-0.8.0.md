# New seeds of 0.8.0

A model ran new swarm seeds on release builds, on a machine with more work than cores. A range that was cut off at its time limit printed its failures, but not how many seeds had ended.

| Build | Ranges | Finished | Cut off | Failures |
| --- | --- | --- | --- | --- |
| 0.7.0 | 100 seeds each from 2045110000, 2345110000, 2535110000 and 3045110000 | The third | The other three, at 15 minutes | 4 |
| f4576c6c | 80 seeds each from 2045120000, 2301120000, 2345120000, 2535120000, 3002120000 and 3045120000 | The first, fourth and fifth | The other three, at 20 minutes | 7 |

Those of 0.7.0 were not traced here: 2345110009 (a steady kind varies), 2345110022 and 3045110013 (a check repeats), and 2535110031 (no second copy after two losses).

None of the seven lost data or accepted a task twice. *Seen* means that a trace shows it, and *read* that it follows only from the code.
Any change shifts a seed, so that it passes on 0.7.0 says little. "New" is therefore read from the changes.

| Seed | What the check says | New in 0.8.0 | State |
| --- | --- | --- | --- |
| [3045120052](#a-node-that-keeps-restarting-counts-only-agreements) | A sound rover is found faulty | Likelier | Fixed |
| [2345120043](#a-cut-output-counts-against-its-kind) | A steady kind varies | Likelier | Fixed |
| [2345120004](#a-stuck-bit-that-passes-looks-like-a-processor) | The same | No | Fixed |
| [3045120001](#a-sale-never-ends) | A task never runs | No | Fixed |
| [3045120056](#an-archive-stows-what-its-relay-no-longer-carries) | A pack has no third copy | No, a fix fell short | Fixed |
| [2535120036 and 3002120069](#rescued-data-stays) | Released data is on a rover | No sign of it | Known, and open |
| [2046000012](#a-sole-host-with-a-stuck-bit), on 0.7.0 | Wrong bytes are accepted | No | Known, and open |

## A node that keeps restarting counts only agreements

**Seen.** The kind varies, and its runs take 60 seconds. Rover-5 restarts every minute or so. Of its checks, 55 ended with one run, and 13 began a second, which none finished.
Rover-1, which has the same processor and stays up, needed a second run in 31 checks of 39. At 18,496 s rover-5 finds it faulty.

**Read.** A check that agrees counts after one run, and one that differs only after two. So rover-5 has a clean record, and is the control for rover-1. It is [the bias of unsure checks](../bugs/unsure-checks-blame-a-sound-node.md) again.
0.7.0 counted alike, but a power cut lost the agreements that it had not published. Now they are saved.

A user sees a sound node blamed, and its right results flagged. It [is fixed](../bugs/checks-that-never-end-blame-a-sound-node.md).

**Test.** `a_varying_kind_gets_no_node_blamed_beside_one_that_keeps_restarting`. The blame came in two of five stagings that were tried.

## A cut output counts against its kind

**Seen.** Rover-2 checks an unsure run of rover-5 that has three outputs. Twice it gets the same `preview` and `cloud`, and another `table`, and counts a contradiction. Rover-3 spoils all its runs, so two separate pairs now differ.

**Read.** The run was drawn for an output that stood, and compared in all three. 0.7.0 compared alike, but drew fewer unsure runs.

**Fix.** Unless it clears a doubt, a check leaves out the other outputs of an unsure run that are neither accepted nor repeated.

**Test.** `an_output_that_was_cut_and_made_again_is_no_evidence_against_its_node_or_kind` counted 31 contradictions without the fix.

## A stuck bit that passes looks like a processor

**Seen.** Lander-2 has a stuck bit until 89,998 s, and contradicts both rovers that have the other processor. Afterwards it agrees with them, and with lander-1, which is like it. One of those last agreements brings the warning.

**Read,** since the trace cuts the cards short. `sorts_by_processor` asks that a node contradicts two unlike nodes and bears out its likes eight times, but not that it does both at one time. It is as in 0.7.0.

A user is told that a steady program varies by processor, and checks across processors then count for nothing. It [is fixed](../bugs/passing-stuck-bit-looks-like-a-processor.md).

**Test.** `a_stuck_bit_that_passes_is_not_taken_for_a_kind_that_varies_by_processor`.

## A sale never ends

**Seen.** Relay-1 holds the token, and meets only lander-1, which has no slots and does not take it. It offers the task to the end. The waits that it publishes for all others grow by a minute each minute, to 94 hours and more.
That is [the known bug](../bugs/seeds-that-stall.md#a-sale-never-ends), which has the fix and the test.

## An archive stows what its relay no longer carries

**Seen.** The archive and the relay keep the pack from 92,836 s. The relay last could post to a lander at 93,408 s. The archive meets both landers for 18 hours, hears that the relay meets none, and never offers the pack.

**Read.** The archive stows a pack after two hours, while the relay's profile still names a lander. A new profile wakes no stowed pack. 0.7.0 relieved no such relay at all.

A user sees data stay on two copies, and nothing is lost.

**Fix.** A relay's profile says two things of whether its packs can rest: that it meets no lander, and that it leads to an archive. When either changes, a node sorts the undrained stowed packs of that relay again. That costs a pass over their tokens.

**Test.** `it_does_so_if_the_relay_has_only_just_left_the_landers`, which failed before.

## Rescued data stays

Both end as [the known bug](../bugs/seeds-that-still-fail.md#rescued-data-stays-beside-a-full-relay) does. **Seen:**

- **2535120036.** Rover-5 takes a token above the landers' at 25,603 s, as lander-1 deletes its copy, and moves the frame to a new pack. Lander-1 stores that. Lander-2 refuses it, and ends with 3 MB of room for its 15.
- **3002120069.** Rover-4 moves the frame to a new pack at 106,281 s, and lander-3 stores that. It crosses rover-1 to rover-3, which reaches lander-1 only by letter, and never posts it. Why was not traced. That lander has 712 MB, and had refused the old pack for lack of room.

## A sole host with a stuck bit

The seed passes on f4576c6c, which is only a shift. **Seen** on 0.7.0: only rover-2 may run the two tasks, its bit is stuck, and its runs are unsure. Each has runs that differ, is flagged, and then has two equal runs accepted.
That is [the known bug](../bugs/sole-host-with-a-stuck-bit.md).

## Later seeds

| Build | Seeds | Finished | Failures |
| --- | --- | --- | --- |
| fd68ad38 | Ranges from 2045140000, 2345140000, 2535140000, 3002140000 and 3045140000 | None. Four were cut off, and that from 3002140000 had just begun when this was written | None printed |
| 31fa8eb3 | 30 each from 2040150000 and 3000150000 | All | None |
| f31157e7 | 60 each from 1000150000, 2045150000, 2345150000, 2535150000, 3002150000 and 3045150000 | All | Two, which are open |

**2535150054** [gives a task up beside its saved result](../bugs/task-given-up-beside-saved-result.md), as 0.7.0 does.

**2345150020** spends its budget of events. It passes on 0.7.0 and 5a9f84ea in under 30 seconds, and five builds from 1f110ed2 on did not end it in 50. Its rovers entrust packs to each other thousands of times in a few minutes, in a fleet with no lander.
It was [the copy tokens that went round](../bugs/copy-tokens-go-round.md), and is fixed.

These came from other runs.

| Seed | What the check says | New since 5a9f84ea | State |
| --- | --- | --- | --- |
| 4100000036 | A lander is over its disk | No, a shift showed it | [Fixed](../bugs/pack-that-comes-both-ways-fills-disk.md) |
| 2345060055, which a test pins | A steady kind varies | No, a shift showed it | [Fixed](../bugs/one-checker-names-a-steady-kind.md) |
| 3045130016, 3045130017 and 2040000056 | Wrong bytes are accepted | No, all fail there | [Known, and open](../bugs/sole-host-with-a-stuck-bit.md#three-more-seeds) |

## Seeds before the fixes at the limits

A release build of f31157e7 played 100 seeds each from 1000160000, 2045160000, 2345160000, 2535160000, 3002160000 and 3045160000. The third range was cut off at 20 minutes. Six failed.

| Seed | What the check says | State |
| --- | --- | --- |
| 2045160089 and 2345160031 | A result is checked again and again | Traced, and fixed with staged tests |
| 3045160040 | Wrong bytes are accepted | [Known, and open](../bugs/sole-host-with-a-stuck-bit.md) |
| 2345160088 | The same | Only rover-4 may run those tasks, and its bit is stuck. So it looks like the same, but was not traced |
| 3045160099 | Released data is on a rover | Not traced. It looks like [the known bug](../bugs/seeds-that-still-fail.md#rescued-data-stays-beside-a-full-relay) |
| 3002160099 | Two nodes lack a plan's term after a calm | Not traced, and it has no test. It passes on 919a4506, which may be only a shift |

Of 60 seeds [with ballast](../decisions/ballast-in-the-swarm.md) from 2008000000, three failed, and their causes are fixed. Thirty from 2008000100 passed once the ballast's tasks asked for their inputs.

After most fixes, 40 seeds each from 2045170000 and 2538170000 passed. Of 40 each from 2348170000 and 3048170000, four failed. Two were faults of the new checks, which are mended:
a power cut swallowed the probe in 2348170033, and 3048170017 had only relays to flood.
The others were not traced, and have no test. In 2348170039 wrong bytes are accepted from a sole host with a stuck bit, which looks like the known bug. In 2348170019 a result whose runs disagree is not delivered.

## The seeds that gave a verdict

`some_seed_has_a_node_found_faulty` began to fail when the market changed. Two of its three seeds give a verdict on 5a9f84ea, and none on 31fa8eb3. **Seen** on the latter:

- **2040000036.** The lander's bit is stuck, which only another node's check can show. No other node drew one of its results.
- **2040000038.** The lander spoils a fifth of its runs. It checked two of its own results, and both agreed.

No check of a result of either lander differed, so no evidence was lost. The two fleets made 30 checks in 1,892 runs.
Other seeds from 2040000000 on with a fault on a fifth of runs or more were then played on both builds, for up to 40 seconds each. Of the 29 that both ended or gave a verdict in, five had one before and four after.
That shows no fall, though so few could hide a small one. The test now has the three that gave a verdict on both.

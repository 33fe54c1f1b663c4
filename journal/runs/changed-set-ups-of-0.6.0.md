# Scripts whose set-up changed for 0.6.0

Two new rules kept seven scripts of `tests/bugs` from reaching their verdicts. No verdict was changed.

| Rule | Change | Scripts | How it was checked |
| --- | --- | --- | --- |
| A program whose bytes vary needs `checks_writes` | The kind has that key | `rerun-skips-smaller-output`, `retried-output-mixes-two-runs`, `relay-role-changes-witnesses`, `restored-folder-two-plans` | Each still shows its bug on d5aee4c0. A second model checked the first |
| A rover with room keeps released data that full landers have deleted | The rovers are filled too | `short-gather-released-never-flagged`, `released-twin-hides-kept-result`, `late-mismatch-never-flagged` | Each still requires that the data is gone before it goes on. A second model read the first two |

These set-ups changed for other reasons, with the same verdicts. A second model read each.

| Script or test | Change | Why |
| --- | --- | --- |
| `read-error-of-filed-plan-aborts-node` | The lander restarts before each read | [It showed by chance](../bugs/open-bugs-show-by-chance.md) |
| `full-archive-never-fetches` | Larger landers and more puts, and exit 2 unless the archive fills | The same |
| `accepted-then-disputed` | Exit 2 if a living node knew of the acceptance | The same |
| `read-only-keys-seal-short` | If the node refuses to start, the script does what the error says | That refusal is the fix |
| `a_seal_lists_a_name_however_many_have_left_since` | It evicts until the cache is empty | Rovers [keep more](../bugs/fetched-data-trimmed-unread.md) |
| The runner's comparison of programs | `rev` counts as careless | [It exits with 0 on `SIGTERM`](../bugs/flaky-comparison-with-rev.md) |

## Later changes to checks

A second model, which wrote none of them, judged these from the diffs up to 036140e0. Another judged the rows from `check_inputs` on:
the tests from 39fa7535 to bce879b9, and the promises since d41eeb1d. Neither ran anything.

| Check | Change | Verdict |
| --- | --- | --- |
| The record's `sweeps_end` | A lone lander may keep reclaimable raw data | **Eased.** The manual excuses only rovers. Drop the excuse, and fix the lander |
| The four tests of `findings.rs` | They wait for a decision, not an acceptance | **Eased.** No testimony says `closed`. Add cases in which only the home has closed |
| `another_node_has_a_turn_at_a_task_of_which_one_has_cut_every_output` | Two cut runs, not five | **Eased.** Add a sole host that cuts five, and then gets a peer |
| `nor_do_they_after_six_days` | Its task reads round 38, not 70 | **Eased.** The old one was wrong, but no work is now tried late. Start a task in round 70 |
| `it_asks_for_a_page_of_which_it_has_only_some_lines` | The stand-in restarts | **Eased.** The case that failed had no restart. Run both |
| The runner's comparison of programs | A run is repeated if the host stood still | **Eased.** Repeat only for the error of a pause, at the warden's own limit, and a few times at most |
| `a_team_accepts_though_one_of_its_rovers_was_off_as_the_cut_began` | Its case of three hours passed, and is now expected to fail | **Eased**, though listed as a known issue. Fix the regression |
| The other two `should_panic` changes of 50a01af1 | One mark went, and one got a new text | As strict. Neither test has a mark now |
| The runner's comparison, and `a_seal_lists_a_name_however_many_have_left_since` | The last two rows above | As strict |
| The record's `crossed_orders_settle`, `repeats_wait` and `answers_last` | Replaced in 74dcf066 | As strict. The old ones were wrong |
| The audit's successors (de06acea) and holds; the swarm's plain `retire` and its seeds for editions | Narrower excuses, and more cases | Stricter |
| `accepted-then-disputed`, and its Rust test | They wipe once a client is told | As strict |
| `known-mismatch-not-flagged`, `withdraw-advice-hits-other-plan`, the divided fleet of 0.4.0, the pin in a letter, the order for a losing id, the frame that rots after an upgrade | More cases or assertions | As strict, or stricter |
| The lander that meets only rovers, scratch files, semaphores, the very wide task | Fixed cases must now pass | As strict |
| The used fleet of 0.5.0, and `so_do_nodes_on_a_far_link` | A file's date, and a stated round trip | As strict |
| The recount's `check_inputs` | A gather of only void inputs must not count as ready | As strict. The old one was wrong |
| `sweeps_end`, the stand-in's page, the comparison of programs, three tests of `findings.rs` | Restored | Stricter |
| `a_call_that_is_interrupted_before_the_warden_sees_it_fails_no_task` | Only its first try is interrupted. The old case is expected to fail | **Eased**, as the cost of a fix. List the failed run as a known issue |
| `a_scratch_file_may_have_the_outputs_name_but_hides_no_loss` | Removed with its fix, and the bug is listed | **Eased.** Restore the cases that move or remove the draft, which should still pass |
| `a_store_starts_though_the_first_sector_of_its_database_and_another_are_bad` | It passed, and is now expected to fail | **Eased**, though listed. Its fix could lose records, and was undone |
| `yielding.rs`, now `full_archive.rs` | The fix was undone, and both passing cases stay | As strict, but for the expected failure at 520 MB, which is gone. Restore it |
| The team beside full landers | A late plan is added, and expected to fail | Stricter. It stops in round 43, so late work is still unchecked |
| The list of an earlier release, the torn bundle, the pin in a letter, the witnesses in a row | A new marker is removed, or there are more cases | As strict, or stricter |
| Promise 3, runs that differ | A `disputed` task can be accepted on one run | **Weaker**, and no fix. It is listed as an open bug. Restore the promise |
| The promise on a seal's wait | It can also wait after an upgrade | **Weaker**, as the cost of a fix for a short seal |
| The promises on acceptance, sole hosts, posted pins, stranded clashes and rivals' orders | Narrower exceptions, and new rules | As strict, or stricter |

Of those that were eased, `sweeps_end`, the stand-in's page, the comparison of programs and three tests of `findings.rs` have been restored as advised.

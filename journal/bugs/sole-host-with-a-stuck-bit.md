# A sole host with a stuck bit settles its own mismatch

**Found by** the swarm, in a case with a stuck bit on the only node that a plan allows, whose runs were also unsure.

**What happens.** The first run is cut, and the next two give the same wrong bytes. A sole host may outvote an unsure run of its own, so
those are accepted. The task stays flagged, but the audit excuses no node that accepts a wrong result of a task that it has flagged.

**Why it is open.** No other node may run the task, so nothing can tell those bytes from right ones. Refusing them would fail every task of a sole host after one
disturbed run. The audit's rule was left as it is, so such a seed fails.

**Tried: a node may not outvote itself** (`TRY_SOLE` in [the patch](open-wrong-results.patch), on d3bf1e80). No flagged task then has wrong bytes accepted. But a sound sole host with three runs in ten cut
had 20 of 40 tasks accepted in six hours, where it has all 40 now. And the stuck one still has the wrong bytes of its undisturbed tasks accepted, which is [a limit of the checks](../decisions/checks.md#limits).

**No system can both finish such a task and be right.** In one history the host is sound and the program gives X. In the other the program gives Y, and a stuck bit makes X of it. In both, one run is cut and all others give X,
and no other node may run it. So every node sees the same, and must accept X in both or in neither. Neither means that one disturbed run fails a task for good, though the same bytes would have been accepted without it.

**Test.** `known_issue_a_sole_host_with_a_stuck_bit_has_no_wrong_bytes_accepted_for_a_flagged_task`, in crates/sim/tests/sim/checks.rs. Of 40 tasks, 14 show it.

[Seed 2046000012](../runs/seeds-of-0.8.0.md#a-sole-host-with-a-stuck-bit) meets it on 0.7.0.

## Three more seeds

All were traced on 5a9f84ea, and are this bug. In each, the task names one host, whose bit is stuck and whose runs are unsure. No trace shows a verdict on it, though in the first two only the host was traced.

| Seed | The task's runs | Flagged after | Accepted |
| --- | --- | --- | --- |
| 3045130016 | Two that differ, and then two equal wrong ones | The second | The equal ones |
| 3045130017 | A wrong one, another, and the first again | The second | The equal ones |
| 2040000056 | Five, of which the second and the last are equal and wrong | The second | The equal ones |

So is 3045160040, traced on b518101f. Two tasks may run only on the stuck lander. One had three runs and the other four, of which two gave the wrong bytes that were accepted. That node knew of no verdict. Seed 2345160088 has the same message and a stuck sole host, but was not traced.

## Tried: evidence from the host's other work

The argument above looks at one task. Other nodes may know more of the host, so [a patch](sole-host-with-a-stuck-bit.patch) on 31fa8eb3 lets their cards decide whether it may outvote itself.
Five linked nodes first share 3,000 other tasks, or none. Then the host gets 40 of its own, and three of its runs in ten are cut. This is how many are accepted in six hours, in one run each:

| The host may outvote itself | Sound | Sound, no other work | Stuck on a fifth | Stuck on all | Wrong bytes accepted for a flagged task |
| --- | --: | --: | --: | --: | --- |
| Always, as now | 37 | 39 | 40 | 40 | Yes |
| Unless it is faulty, or another node has contradicted it | 37 | 39 | 40 | 40 | Yes |
| Only once others have also borne it out eight times | 21 | 20 | 19 | 27 | No |

The first rule never applied, and the second refused the sound host as often as the earlier attempt did. So the cards said nothing either way.
That is probably because another node confirms an unsure run where it can, so that few of the host's results stand alone and are checked. It was not traced.
Under the second rule, all 27 results of the host that is stuck on all were still wrong, and unflagged. Seed 3045130017 passes only under the second rule, and 3045130016 had shifted. Neither rule was kept.

**What is left to try.** Count it for or against a host when another node's second run equals or outvotes a result that it gave twice. That would help only a host that also has work which others may run.

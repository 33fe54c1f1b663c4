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

Swarm seeds 3045130016 and 3045130017 fail alike, also on 5a9f84ea. In each, the task names one host, whose bit is stuck. Only the first was traced, to four runs on that host.

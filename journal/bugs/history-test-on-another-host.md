# No run of over 100 ms gave a result, on one host

The cut outputs are closed by [runs write to memory](../decisions/runs-write-to-memory.md).

**Found by** CI, on a branch that was refused for it. That branch is lost, and none of its code is here.

**How it showed.** `a_short_history_keeps_every_promise` ended with 104 of 153 cases of `finishes` broken, and every
other promise kept. The same commit had passed three times on the machine that it was written on.

**What the counts say.** Ten tasks were accepted, which is the number of `roll` tasks in that load, and the tasks that
must fail had failed. The five that the report printed were all of the kind `join`, and were `waiting` on living nodes long
after their leases had ended. Only `join` has inputs, and only it sleeps for 200 ms, so only its runs meet the warden's first periodic check.

**Cause.** Not shown. The branch had changed the runner in two ways that depend on the host: it counted a file system
with few free inodes as full, and it ran tasks in a private tmpfs when the disk was short. Both were attempts at
[cut outputs](suspension-cuts-accepted-output.md). The second also caused several bugs of its own, among them a failing `joblib` and a changed mode of the working folder.

**Wrong guesses.** That the code here has the same fault on a short disk or a slow host. At 19d43c4 the test's command
passed with the fleet on an ext4 of 330 MB, on a tmpfs of 290 MB, on a tmpfs that reports no inodes, and eight times with two fleets on
one core.

**Fix.** Neither change was made again. A check that throws runs away must not rest on a figure that file systems
report differently, unless it has been tried on each.

**Test.** The one that failed, unchanged. **Cost.** Cut outputs stay a known issue.

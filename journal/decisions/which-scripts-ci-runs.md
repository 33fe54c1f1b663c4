# CI runs the scripts that nothing else guards

**The problem.** `tests/bugs` has 435 scripts that show bugs on real nodes, and CI ran only those of open bugs. A fixed bug whose page names no test had no guard at all.
CI must end within 20 minutes, of which it took 12, and must never fail by chance.

| Option | Cost | Outcome |
| --- | --- | --- |
| Run all | 7 more minutes on 32 cores, and builds of two old releases | In one pass at a load of 100 to 150, three could not be set up because of timing. Any of them would fail CI by chance |
| Delete those whose page names a Rust test, and run the rest | None | 378 name one. Whether each test covers its whole fault was not read, and a script is the only witness on real nodes. So none was deleted |
| **Run those whose page names no test** | About 100 s with the open ones | 47 scripts, the group `unguarded`. Each passed five or six times under that load, and none failed |

Seeds of [the record](../../tests/record/README.md) stay out. A run ends after some calm seconds of real time, so a starved machine can raise an alarm.
CI runs `doctor.py`, which shows that each of the record's checks can fail. The kits were not merged.

In that pass, on 8917a2ab, 417 scripts found their bug fixed, and the five open ones showed. Ten lacked a build of 0.4.0 or dtn7's agent.

## The three set-ups that failed

| Script | Cause | Change |
| --- | --- | --- |
| `full-disk-cuts-accepted-output` | It counted the free room and then took it, while the task wrote too | It counts again until none is left |
| `stowed-still-saved-after-loss` | It retired a lander before the other had noticed the kill | It waits out that one refusal |
| `classify-drops-coarse-bands` | Its survey was not there after 100 s, of which it had 8 on a processor | None |

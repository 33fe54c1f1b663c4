# Four tests that failed by chance

The first failed a run of CI. The others showed when the suite ran beside other work, at up to six times the machine's cores.

| Test | Cause | How that was seen | Now |
| --- | --- | --- | --- |
| The console's form for plans | Chromium notes a chosen file's time a moment after the choice. The test changed the file within that moment | 7 of 250 tries submitted the changed file. None of 250 did once the page had read it | The page reads it first |
| An output on request stays away | The home was a neighbour of the rover, and the second copy goes to any neighbour | 14 of 60 runs under load, and 5 of 42 at 2f29365a. None of 90 without that link | The two are not linked, and the manual says where that copy can lie |
| The trace after a survey | Its clock counted anything under 20 ms as 20, so it needed the slower case to take over 40 | That takes 38 to 60 ms, and the faster 0.4 | An exact clock, and the same bound |
| The operator's guide | A new fleet file restarts the node, and the next section's `put` met that | Once | The guide repeats the put |

The console's test of the demo also ran out of time under that load. It is unchanged, since it showed [a fault of the product](long-run-loses-its-lease.md).
A failed browser test now prints its page, which is how that was found.

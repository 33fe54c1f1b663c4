# Open faults that have no test

Testers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| A release [silences a lander for seconds](standing-plans-freeze-release.md) if there are hundreds of standing plans | Seen |
| A task [drives out its own input](inputs-drive-each-other-out.md) if that leaves under 1% of the disk free | Read |
| A small node takes hours for minutes of work whose inputs do not fit together, and an input that is out of reach [holds up others](displaced-input-not-fetched-before-cut.md) | Seen once, and read |
| After a lost run, a command's note on a full disk can quote the task's estimate as the room that it needs | Seen |
| A node kept under 1 MB on its disk after everything had been released. It may be a partial transfer | Seen twice |

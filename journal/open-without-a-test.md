# Open faults that have no test

Testers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| [A task may never be final in a large fleet](k19-closed-but-never-final.md), if the only node that knew its run is lost | Suspected |
| A task that one host has lost waits for the only other, if that is destroyed and not retired. [Crashes under every run](lost-task-reads-failed-and-then-finishes.md) of its second round still fail a sound task | Swarm seed 1000000128 |
| A task whose program is installed on only two nodes, and fails on both, may never read `failed` | Read |
| [Data beside a bad sector](bad-sector-blocks-rerun-and-put.md) is listed as unsaved again once its new copy is evicted | Read |
| After rot, a lander counts the names that it rescued as its own, and may take a seal of them | Read |
| An order that is given under a fast wall clock outranks later ones | Read |
| A retried task stays `saved` if its released run had over 64 undecided inputs, and a later one lost. A result whose runs were all released can still be accepted, and `retry` does not make it again | Read |
| `corvid check-history` raises `pinned` alarms on a full disk (seeds 91101 and 91103). They look false, since its recorder leaves records out of the disk's use. [Older alarms](k27-alarms-of-the-history-check.md) were only read | Seen |
| The swarm fails seed 72000309: one node calls a `verify` task failed, while another has yet to hear of its last failure and calls it saved. The check seems to take that for a task that has finished | Read from its message, and not traced |

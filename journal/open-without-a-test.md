# Open faults that have no test

Testers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| [Crashes under every run](lost-task-reads-failed-and-then-finishes.md) of its second round fail a sound task, since nothing tells them from a task that kills its nodes | Read |
| [Data beside a bad sector](bad-sector-blocks-rerun-and-put.md) is listed as unsaved again once its new copy is evicted | Read |
| After rot, a lander counts the names that it rescued as its own, and may take a seal of them | Read |
| An order that is given under a fast wall clock outranks later ones | Read |
| A retried task stays `saved` if its released run had over 64 undecided inputs, and a later one lost. A result whose runs were all released can still be accepted, and `retry` does not make it again | Read |

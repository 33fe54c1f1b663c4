# Open faults that have no test

Testers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| [Crashes under every run](lost-task-reads-failed-and-then-finishes.md) of its second round fail a sound task, since nothing tells them from a task that kills its nodes | Read |
| A task [reads `failed` and then runs again](failed-on-provisional-input-then-finishes.md) if the run that it read is found to have lost only after its input was accepted | Read |

# Open faults that have no test

Testers and developers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |

# Open faults that have no test

Testers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| A node kept under 1 MB on its disk after everything had been released. It may be a partial transfer | Seen twice |

# Open faults that have no test

Testers and developers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| A pinned dataset does not reach its lander, in a fleet with relays. It was not traced | Seed 3002000149 |
| A case with relays did not end in ten minutes | Seed 3002000139 |

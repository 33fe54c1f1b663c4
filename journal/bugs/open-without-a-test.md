# Open faults that have no test

Testers and developers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| In a fleet with letters, a panel has no sound term after the calm. It was not traced | Seeds 3001100003, 3001100542 and 3001100614 |
| A name that was put twice with different bytes reads as sound on a rover, in a fleet with letters. It was not traced | Seed 3002000177 |
| A pinned dataset does not reach its lander, in a fleet with relays. It was not traced | Seed 3002000149 |
| A case with relays did not end in ten minutes | Seed 3002000139 |

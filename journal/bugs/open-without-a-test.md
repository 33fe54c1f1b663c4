# Open faults that have no test

Testers and developers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| Nothing is accepted while most witnesses are hops apart by letter, and restart every few hours | [Seed 3001200334](seeds-that-still-fail.md), which takes a minute |
| Rovers passed one copy token round in a circle while the landers were full. It was not traced | Seen in seed 3002000149, at 2093cfa0 |
| After a bundle's data had been released, 89 MB of it [crossed a link needlessly](../decisions/large-bundles.md) | Seen once |
| A few swarm cases [take over four minutes](the-slowest-seeds.md), and so have no verdict | Seen |
| At 200 times the speed, the relay of `orbiter-only` cannot keep up on real processes | [Seen once](../runs/targets-of-0.5.0.md#on-real-processes) |
| `nights-off` has 0.9 points fewer tasks on time than in 0.4.0. It was not traced | [Three seeds](../runs/targets-of-0.5.0.md#the-main-job) |
| A wrong wall clock [sends datagrams](../decisions/letters-carriers.md) while nobody listens | Read |
| The outlook is [too gloomy](lesser-faults-of-the-console.md) while a lost rover's leases run. It was not traced | Seen in the demo |
| [Passes of under about 10 kB](short-pass-carries-no-letter.md) carry no data, and [a bundle's fragments](large-letters-never-cross-udp-agents.md) are not joined | Read |

# Open faults that have no test

Testers and developers that are models saw or read these. None was fixed, and no test shows them.

| Fault | How it is known |
| --- | --- |
| An order for the repeats of a standing plan counts every task that it names, in its answer and in `status`, even those that it left as they were. | Read in `order_repeats`. One record covers all those repeats, made or not, so it has no place for a count of each. |
| A run that read a rotted program and was then stopped is not checked, so its checkpoint may be resumed after the program has been restored. That could give wrong bytes | Read |
| A cut-off node that has a plan [without its tokens](plan-without-tokens.md) may run tasks that were cancelled or finished elsewhere. A plan of 0.4.0 still needs its tokens | Read |
| Nothing is accepted while most witnesses are hops apart by letter, and restart every few hours | [Seed 3001200334](seeds-that-still-fail.md), which takes a minute |
| A full keeper that restarts forgets [which transfers it has given up](room-for-transfers-that-never-come.md), so a large one can be undone again | Read |
| Rovers passed one copy token round in a circle while the landers were full. It was not traced | Seen in seed 3002000149, at 2093cfa0 |
| After a bundle's data had been released, 89 MB of it [crossed a link needlessly](../decisions/large-bundles.md) | Seen once |
| A few swarm cases [take over four minutes](the-slowest-seeds.md), and so have no verdict | Seen |
| At 200 times the speed, the relay of `orbiter-only` cannot keep up on real processes | [Seen once](../runs/targets-of-0.5.0.md#on-real-processes) |
| `nights-off` has 0.9 points fewer tasks on time than in 0.4.0. It was not traced | [Three seeds](../runs/targets-of-0.5.0.md#the-main-job) |
| Two rovers had been in contact for 60 s, and one lacked a copy token, against promise 5. The fleet has rovers that sleep. It was not traced | Seed 2500250160, in under a second, at c2bec144 and 2093cfa0 |

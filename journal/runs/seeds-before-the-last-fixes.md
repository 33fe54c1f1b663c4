# New seeds before the last fixes of the checks

A model ran new swarm seeds on release builds of 8917a2ab and of a commit just before it, on a machine with four to five times as much work as cores.
The ranges were 1000, 2005, 2035, 2045, 2335, 2345, 2535, 2545, 3035 and 3045 million, each from +10,000 to +41,000.

| Seeds | Begun | Passed | Failed | Stopped for time |
| --- | --- | --- | --- | --- |
| Of the swarm | 849 | 653 | 3 | 193 |
| Of those, with bad nodes and a varying kind | 512 | 336 | 3 | 173 |
| With bad nodes after the fixes, in a test build | 129 | 89 | 0 | 40 |
| Of the planners' wishes, 70000 to 70999 | 1,000 | 1,000 | 0 | 0 |

Two failures [blamed a sound node](../bugs/unsure-checks-blame-a-sound-node.md), and one [left a result in doubt](../bugs/doubts-about-released-results.md). All three pass with the fixes.

Most of the stopped seeds had a limit of 6 to 30 CPU seconds. That was to try more seeds, since one false verdict came after 0.4 s and the other after 9. They have no verdict, so long cases are under-sampled.

A seed took about 3 CPU seconds from 1000 million on, 7 to 12 in most wide ranges, 18 from 2345 million on and 24 from 3045 million on. The limits make those means too low.
A profile of several seeds was flat: the nodes' own steps took about half, the checks of invariants 11%, and the encoding and decoding of messages 11%.

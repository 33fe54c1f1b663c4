# One judge for a try, and lessons that outlast a shutdown

Testers that are models found twelve bugs with one shape. A try was judged fully only at its end, from inputs that an earlier try had used, by a warden that forgot at each shutdown what it had learned.

## The rule

1. The same checks come before each checkpoint and at the end: `check_undisturbed` for what the machine did, `check_conduct` for what the program did, and `Inputs::doubt` for the disk.
2. A try that fails one ends there, with a lesson for the next: how paths are joined, whether heaps are bounded, whether openings are noted.
3. Lessons are in each checkpoint's header. A lesson that makes earlier steps doubtful discards the checkpoint.
4. Every try gets its inputs from the store again.

Headers of earlier releases are never opened, since the key covers the environment, which has changed.

## Fresh inputs

| Option | Why it lost or won |
| --- | --- |
| Compare sizes and times, as before | [A mapped write sets none](../bugs/mapped-input-changed-twice.md). |
| Compare a sum of each input | Every tiny task pays for the sum, and a program that has changed an input still fails. |
| An overlay over all inputs | It needs namespaces, and copies a whole database that is opened for writing. |
| End the run, and let the node begin another | The lessons and the count of disturbed tries would have to travel. |
| **The warden asks the node for them again** | Only a further try pays. It needs inputs that can be opened twice, which [wide gathers](../bugs/wide-gathers-fill-nodes-memory.md) needed too. |

## Where the first design was wrong

It would have ended a survey at its next checkpoint, which [hides a later use of `/tmp`](../bugs/survey-keeps-no-checkpoint.md). And it would have failed a run that meets the bound of its heap, where
[another try](../bugs/heap-cap-cuts-accepted-output.md) gives the result.

These were argued and tested, but not timed.

# Programs that cope with a full heap failed

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/caught-heap-error-fails-task/README) tells how it showed.

**Fixed for Node.js with a bound on its command line. Open for Java without an `-Xmx`.**

**Cause.** A task that [fills a heap](heap-cap-cuts-accepted-output.md) starts again with bounds out of reach, and failed if its log then told of a full heap. Java is crashed at its first `OutOfMemoryError`, even one that it would catch.

**Fix.** Node.js leaves its sign in the second try too. A step that does so had the node's options, so the bound that it met was its own, and the try counts. The log is searched for the runtime's whole message.

**Test.** `tries::java_and_node_may_fill_a_heap_whose_bound_is_their_own`, which failed before.

**Open.** Java that asks for more than the memory limit, and would catch the error, is granted it in the second try and passes the limit. A third try with the bound and without the crash would serve it, but would again accept a step that the bound has cut. With its own `-Xmx` it works, which the test shows.
No rule can serve it. Take two programs that ask for 1 GB under a limit of 500 MB, and catch the error. One goes on with a smaller buffer, and the other skips the step, as an executor does whose future nobody reads.
Under any bound within the limit, both throw once, print and end well. Without one, both pass the limit. So a node accepts both or neither, and the second one's result is short because of the node's bound. An `-Xmx` of the program's own makes the refusal part of what it gives by hand.
A script that replaces `NODE_OPTIONS` and fills a heap still fails aloud, since nothing tells whose bound that was.

**What is left.** The sign of one step hides the complaint of another that lacks the node's options.

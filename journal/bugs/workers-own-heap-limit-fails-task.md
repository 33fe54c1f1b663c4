# A worker's own heap limit failed its task

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/workers-own-heap-limit-fails-task/README) tells how it showed.

**Cause.** The node's `--max-old-space-size` overrules a worker's `resourceLimits`. The hook told of the worker's end, and in the next try nothing bounded it but the memory limit.

**Fix.** The hook notes what each worker asks for, and leaves no sign for one that asked for no more than the node's bound. By hand it would have ended too.

**Options that lost.** A worker's `resourceLimits` property is filled with defaults as it starts, so it cannot tell what was asked. Without the option, a worker would meet the machine's default unseen.

**Test.** A case of `tries::java_and_node_may_fill_a_heap_whose_bound_is_their_own`, which failed before.

**What is left.** The worker still gets the node's bound and not its own. If the program prints the error's code, or fills another heap, the next try can exceed the memory limit. `known_issues::java_and_node_outgrow_a_workers_own_bound_if_they_print_its_error` shows the first.

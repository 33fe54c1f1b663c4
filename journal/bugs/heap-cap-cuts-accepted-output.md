# The node's bound on a heap ended one step of a task unseen

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/heap-cap-cuts-accepted-output/README) tells how it showed.

**Cause.** Java and Node.js got 70% of the memory limit as a hard bound. A thread or a step of a pipeline that met it died, and the task went on.

**Fix.** Both runtimes now crash at that bound and leave a file, which the warden looks for before each checkpoint and at the end. The task then starts again with bounds out of reach, so that only its memory limit can end it. A kind's own options follow the node's, and no longer replace them. A worker of Node.js leaves no file, so the log is searched for its complaint. .NET cannot tell of its bound, so it gets none.

**Options that lost.** With no bound from the start, a collector lets garbage pass the limit, and programs fail that ran before. A bound just above the limit still refuses one large array unseen. To exit at the bound does not help in a pipeline.

**Test.** `tries::java_and_node_are_never_cut_by_the_bounds_of_their_heaps` in crates/runner/tests/tasks, which failed before. Two older tests changed: the list of variables, and the value of `NODE_OPTIONS`.

**Cost.** A task that needs over 70% starts twice. A .NET program may now pass its limit with garbage, which fails aloud. .NET was not tried.

**What is left.** A worker of Node.js whose error is hidden, which a test in `known_issues` shows, and a script that empties `NODE_OPTIONS` and hides its errors.

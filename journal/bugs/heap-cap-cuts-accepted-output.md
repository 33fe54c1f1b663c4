# The node's bound on a heap ended one step of a task unseen

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/heap-cap-cuts-accepted-output/README) tells how it showed.

**Cause.** Java and Node.js got 70% of the memory limit as a hard bound. A thread or a step of a pipeline that met it died, and the task went on.

**Fix.** Both runtimes now crash at that bound and leave a file, which the warden looks for before each checkpoint and at the end. The task then starts again with bounds out of reach, so that only its memory limit can end it. A kind's own options follow the node's, and no longer replace them. A worker of Node.js leaves no file, so the log is searched for its complaint. .NET cannot tell of its bound, so it gets none.

**Options that lost.** With no bound from the start, a collector lets garbage pass the limit, and programs fail that ran before. A bound just above the limit still refuses one large array unseen. To exit at the bound does not help in a pipeline.

**Test.** `tries::java_and_node_are_never_cut_by_the_bounds_of_their_heaps` in crates/runner/tests/tasks, which failed before. Two older tests changed: the list of variables, and the value of `NODE_OPTIONS`.

**Cost.** A task that needs over 70% starts twice. A .NET program may now pass its limit with garbage, which fails aloud. .NET was not tried.

**A worker's error could be hidden,** by `2> /dev/null` or by a handler. So `NODE_OPTIONS` now preloads four lines, which watch each worker through `errorMonitor` and leave the same sign. That handles nothing, so the program goes on as by hand.
The test above has both forms, and failed before. `--import` of a `data:` address needs no file, but Node.js before 18.18 would refuse to start. `--report-uncaught-exception` misses a handled error. Node.js opens the file by its real path, so the option is left out where a folder on that is closed to tasks.

**What is left.** That case, a main thread that ends before it hears of the error, and a script that empties `NODE_OPTIONS` and hides its errors.

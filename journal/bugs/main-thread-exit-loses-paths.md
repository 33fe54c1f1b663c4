# A task's paths ended with its first thread

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/main-thread-exit-loses-paths/README) tells how it showed.

**Cause.** `/proc/self` is the first thread, whose descriptors are gone once it has ended.

**Fix.** Paths begin with `/proc/thread-self`. They change together with [that of the bundle](bundle-path-is-a-link.md).

**Test.** `tries::paths_outlast_the_first_thread` in crates/runner/tests/tasks, which failed before.

**Cost.** An output that holds a path changes. The path now has a hyphen, at which a careless program could cut it. Checkpoints begin afresh once, since their key covers `HOME`.

# A program that removed its working folder hid a join

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/removed-tmpdir-hides-join/README) tells how it showed.

**Cause.** Without the sandbox a task can remove that folder, and the failed lookups go with it. That only made the run unsure, and the second was blind alike.

**Fix.** Such a try is followed by one with the link, which now lies outside the folder and so keeps its trace.

**Options that lost.** To start every blind try again would cost a long task its progress whenever the kernel drops its cache, which two runs do not meet alike.

**Test.** `habits::a_program_that_removes_its_working_folder_can_join_or_cut`, which failed before.

**Cost.** Such a program starts three or four times.

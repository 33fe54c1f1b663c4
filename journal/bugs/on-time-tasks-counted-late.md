# Tasks that were accepted on time were counted as late

**Found by.** A tester that is a model (planner), on real nodes at a728b13.

**How it showed.** Tasks that were accepted on time while their home was cut off were counted as late when it returned.
Late ones that a home knew of before a restart were never counted.

**Cause.** Token state holds no times, so the home counted a task when it heard of it.

**Fix.** A node that counts a majority notes in the task's cell whether the deadline has passed. On time wins over late,
since the earliest acceptance counts. The note shares the byte of `abridged`, so old disks read as before, and a plan of
an earlier release keeps its count. Two other designs were dropped: a count by each such node would count a task several
times, and a set of late tasks would be sent whole at each change. It cost 0.2% more metadata in a simulation of `gen
--regime overload --rovers 20 --groups 60 --sols 3`, with the same tasks on time. Abridged batches now break into runs
where late and timely tasks meet; that memory was not measured. A task is judged by the deadline that the accepting node
knows, so an extension that reaches it afterwards does not make the task timely.

**Test.** `lateness::a_task_is_judged_by_when_it_was_accepted_and_not_by_when_its_home_hears` in
crates/core/tests/nodes. It replaces the test that was expected to fail, and adds two tasks that are late indeed.

# named-path-opens-private-files

**Found by** a tester that is a model, as a lead from reading `Sandbox::ruleset`.

**How it showed.** A kind whose `command` named a file inside the node's folder of keys could read it. `readable` takes the same
path through the code.

**Cause.** A granted path was dropped if it was a private one, and split if it held one, but kept if it lay inside one.

**Fix.** `without` drops every path that is, or lies inside, a private one.

**Options that lost, and where else I looked.** The same lead named files from `memfd_create`, which
[already count](memory-limit-ends-with-main-thread.md), and a mode that a task sets on `../in`, which is restored before the
next task.

**Test.** `sandbox::only_inputs_and_programs_are_readable` in `crates/runner/tests/tasks`.

**Cost.** Files for tasks that an operator kept inside a node's `data` folder must move out of it.

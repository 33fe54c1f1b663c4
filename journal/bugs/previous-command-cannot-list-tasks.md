# The command of 0.5.0 cannot list or get a plan whose results are elsewhere

A tester that is a model found it on real nodes. A finished plan has an output that is sent on request. On its own home, `tasks`, `why` and `get --plan` of 0.5.0 exit 4, which tells a script that the node is out of reach and that it should try again. Any result that is not on the asked node has that effect. The same commands work on nodes of 0.5.0.

**Cause.** `task` in crates/daemon/src/api/view.rs now sends null in `empty`, which was a boolean. A new field would have kept the promise.

**Fix.** That client is known by its headers: it names an author and what it accepts, but no user agent. It gets the boolean that 0.5.0 gave it, which means "here and empty". Today's client names itself, and it and all others get null.
This had been [built and taken out](tasks-drop-field-empty.md) once. It is back because no other choice keeps every released client working.

**What was weighed.** Where a node cannot tell whether a result is empty, each answer breaks something: `false` [is wrong](tasks-call-empty-result-full.md), no field [breaks Python](tasks-drop-field-empty.md), and null breaks 0.5.0's Rust client. A second field beside `false` leaves the wrong answer to every caller that does not know of it.

Giving `false` where no `when` or `optional` lies upstream would help most plans. But it is wrong on a node that lacks an upstream plan, needs a walk of the inputs for each row, and leaves plans with gates as they are. A whole fix has to carry emptiness with the acceptance, and find it for results that were accepted before.

**Test.** `the_rust_client_of_earlier_releases_gets_no_null_for_empty` in crates/corvid/tests/planner/reacting/folders.rs failed without the fix.

**Cost.** The old command still does not mark an empty result that is on another node.

CI does not run [its script](../../tests/bugs/previous-command-cannot-list-tasks/README), which needs a build of 0.5.0.

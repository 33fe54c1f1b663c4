# Other files in the spare folder stopped a node

**Found by.** A tester that is a model, on real nodes.

**How it showed.** With a file of the operator's in `spare-data/`, or the store of a fleet of another name, the node restarted again and again, and exited if its disk was late.

**Cause.** Only two of the four errors of a foreign folder set it aside, and a folder of that name passed for a spare store everywhere else.

**Fix.** `Tenant::of` says whose a folder is, for the store's opening and for the node. A foreign one is set aside before anything else looks at it.

**A wrong guess.** To set aside every other owner's store would hide the puts of a fellow node whose keys lie in the same folder. That store stays, and this node takes `spare-data.NAME`.

**Test.** Each `with_…_disk` test in crates/corvid/tests/mounts/states.rs has a foreign spare folder, and failed before.

**Cost.** None.

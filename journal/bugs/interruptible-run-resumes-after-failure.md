# Without namespaces, a failed program that handles a timer's signal resumes from its checkpoint, and its short output can be accepted

**Open.** A model found it, and [its script](../../tests/bugs/interruptible-run-resumes-after-failure/README) shows it on real nodes. No fix has been tried.

**Cause,** by reading. `supervise_until_settled` makes a try again if a signal could have disturbed it, and keeps its checkpoint though it failed. It is as old as d41eeb1d at least.

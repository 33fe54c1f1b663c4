# `get --latest` refuses a task that names an old version, if it is written like a redo

**Open.** A model found it, and [its script](../../tests/bugs/namesake-is-refused-as-outdated/README) shows it on real nodes. No fix has been tried.

**Cause,** by reading. `Versions::check` takes it for a redo, since [the fix of outdated redos](outdated-redo-passes-for-latest.md). A plan does not record which tags its planner wrote.

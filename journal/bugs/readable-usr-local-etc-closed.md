# readable-usr-local-etc-closed

**Found by** a tester that is a model, on real nodes. It did not show at a728b13.

**How it showed.** With `readable = ["/usr/local/etc/unmix"]`, a program could not read its calibration, fell back on defaults, and was accepted.

**Cause.** `/usr/local/etc` was on the list of private paths, and 848ad22 closed everything inside a private path, whoever named it.

**Fix.** That folder is taken out of the system's paths only. The node's keys, credential and store are still taken out of all.

**Test.** `the_settings_of_other_programs_are_closed_until_they_are_named` in `crates/runner/tests/tasks/sandbox.rs`.

**Cost.** `readable = ["/usr/local"]` opens its `etc` too.

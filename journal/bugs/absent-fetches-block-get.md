# Fetches of absent data blocked every `get`

**Found by** a tester that is a model, with [this case](../../tests/bugs/absent-fetches-block-get/README).

**How it showed.** After one call for 10,000 frames of an absent rover, no `get` of a dataset on the linked lander was answered.

**Cause.** Fetches took turns by their hashes, 512 for 30 minutes.

**Fix.** The names of each call are a group of [the window](../decisions/windows.md), and the latest goes first. A call for a few names brings them forward, even if they wait in a large group.

**Test.** `fetches_of_absent_data_hold_up_no_other`, in crates/core/tests/nodes/fetches/ballast.rs.

**Cost.** As for the window.

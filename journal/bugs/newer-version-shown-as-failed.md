# newer-version-shown-as-failed

**Found by** a tester that is a model, on real nodes.

**How it showed.** A rover came back, and met a node that had a newer fleet file but not yet its program. Until it had restarted on that file, it called tasks of the new version failed.

**Cause.** Peers told only of the programs that they had installed.

**Fix.** They tell of the others in their fleet files too, and those count as versions that the fleet has.

**Test.** `a_task_of_a_newer_version_has_not_failed_where_a_peer_has_only_its_fleet_file` in crates/core/tests/nodes/dead_ends.rs failed before.

**Cost.** Eight bytes a kind in a greeting. If the contact is cut between the plan and the file, which travel together, the answer is still wrong until the next.

# A disk that came back read-only kept its rover down

**Found by.** A tester that is a model, on real nodes.

**How it showed.** A rover left its working spare store for a disk that was read-only, and tried that disk for ever. Calls got no answer.

**Cause.** Any mount counted as a working disk. So a disk that failed while it stayed mounted never led to the spare store either.

**Fix.** After three failed starts and 90 s, a disk that the node has used counts as away. So does one with another's store. The node goes back only once a trial write has succeeded. Clients are refused during a pause of over a second. [The design](../decisions/which-store-a-node-runs-on.md) has the whole rule.

**Test.** `with_a_read_only_disk`, `with_a_foreign_disk` and `a_disk_that_turns_read_only_is_left_until_it_works_and_the_fleet_is_told` in crates/corvid/tests/mounts/states.rs failed before.

**Cost.** What lies on a read-only disk is reported, and not served. A disk that takes writes but cannot be opened costs a few restarts at growing gaps, of up to a day.
Under systemd, a disk that was mounted read-only as the service started stays so for it after `remount,rw`. Mount it anew, or restart the service.

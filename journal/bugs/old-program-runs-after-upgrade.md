# old-program-runs-after-upgrade

**Found by** a tester that is a model, on real nodes, in a trial of the upgrade.

**How it showed.** While a node of 0.3.0 was stopped for the upgrade, it was also given a fleet file that raised a kind's version. It ran the old program as the new version, and the result was accepted.

**Cause.** A start learns which versions are new from `fleet.toml.held`, which 0.3.0 did not write.

**Fix.** 0.3.0 did keep the time of the file that it last ran on. If the fleet file is later than that, and the held one is missing or unreadable, every program with a version and no signed hash is taken for an old one.

**Test.** `a_node_that_lacks_its_earlier_fleet_file_takes_unsigned_programs_for_old_ones` in crates/deploy/tests/init.rs.

**Cost.** On such a node, programs whose version did not change need a `touch` too. Until then it leaves their tasks to others.

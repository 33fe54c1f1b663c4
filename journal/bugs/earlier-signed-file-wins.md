# earlier-signed-file-wins

**Found by** a tester that is a model (operator), on real nodes at a728b13.

**How it showed.** An earlier signed file was copied over a later one. After a power cut the node stayed on it, and ran
version 3's program as version 2.

**Cause.** The outranked file was left on the disk, and after the start `fleet.toml.latest` kept the node from taking up
the later one again, as if an operator had overridden it.

**Fix.** A running node writes its own file back. A start takes `fleet.toml.held` if that outranks the signed file that
it finds. The floor of `fleet.toml.latest` applies only while the node runs on an unsigned file.

**Options that lost, and where else I looked.** Writing back alone misses a copy onto a stopped node. Lowering the floor
alone leaves a cut-off node on the earlier file.

**Test.** `an_earlier_signed_file_does_not_replace_a_later` in `crates/corvid/tests/planner/charters.rs`.

**Cost.** Going back to an earlier signed file means signing it again.

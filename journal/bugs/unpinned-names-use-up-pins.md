# unpinned-names-use-up-pins

**Found by** a tester that is a model (custody), on real nodes at a728b13.

**How it showed.** After ten sols of pinning and unpinning 10,000 names, a node with nothing pinned refused every pin.

**Cause.** The limit of 100,000 was held against the whole map, unpinned names included, plus every name of the call, pinned
already or not. It was really a bound on the size of one shard.

**Fix.** [Pages](pins-block-thin-link.md) bound the shard, so the limit counts only names that are pinned or would newly be.

**Test.** `only_names_that_are_pinned_count_towards_the_limit` in crates/core/tests/nodes/pins.rs.

**Cost.** Unpinned names are no longer bounded, but grow with the planners' orders, as releases do.

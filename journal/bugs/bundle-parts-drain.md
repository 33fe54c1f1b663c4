# A bundle's parts go to nodes that have the bundle

**Open.** A developer that is a model [saw 89 MB cross a link](../decisions/large-bundles.md#a-rollout) whose ends both had the bundle. Another repeated it on real nodes, with a small one.

**How it shows.** Two landers have a bundle in their folders, and a rover that meets only one lacks it. The other lander is sent the parts too. It takes no release and no lost disk.

**Cause.** A node hands on a part by putting it as ordinary raw data (`bundles/tending.rs`), and raw data drains to two landers or archives. It goes at the lowest priority, and nothing is lost.

**Likely fix.** Hand parts on as cache, which nobody must keep. It was not tried.

**Test.** `parts_go_only_to_the_node_that_lacks_the_bundle` is expected to fail.

# A bundle that root copied with its owner

**Seen.** `cp -a` or `rsync -a` gives a node's `bundles/` to another user. The node could not unpack, paused 10 s after each try, and so held up its neighbours. [The script](../../tests/bugs/bundle-copied-with-its-owner/README) shows it.

**Fix.** Such a node hands the parts on, and its log and `why` name the cure. It does not run the kind itself until then.

**Rejected.** The node owns the folder above, so it could rename `bundles/` and make its own. But it could never delete the old one, and each rollout would leave another copy of every bundle.

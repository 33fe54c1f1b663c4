# `get --force` merges two results if one has a hard link

**Found by** a tester that is a model, with [a script](../../tests/bugs/get-force-merges-linked-result/README), which is expected to fail.

**How it showed.** Two results fell on one file through a linked folder. The first had a backup by `cp -al`, and the second replaced it, with exit 0.

**Cause.** [The guard](get-force-merges-names-by-case.md) goes by inodes, and leaves out files with several links.

**Not fixed.** No fix was tried. The folder's inode with the file's would tell two links from two paths to one.

# A put watched a share through the kernel's cache

**How it showed.** A tester that is a model tried to break [the watch on shares](put-binds-open-file-on-fuse-share.md). On FUSE with attributes cached for 20 s, the command and Python bound a sixteenth of a growing file. 0.7.0 has it too.

**Cause.** The watch lasts 10 s, and each look was answered from the cache.

**Fix.** The last look forces the kernel to ask the share.

**What is left.** A cache inside the share's own program still hides a writer.

**Test.** [The script](../../tests/bugs/put-trusts-cached-attributes-on-share/README), which CI runs. It failed before.

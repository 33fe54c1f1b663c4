# manual-trap-fails-in-sh

**Found by** a tester that is a model, following the manual on real nodes.

**How it showed.** A `#!/bin/sh` script ended its helper with the manual's `trap 'kill $(jobs -p)' EXIT`, and each run lasted until its time limit.

**Cause.** In dash, `$(jobs -p)` runs in a subshell that has no jobs.

**Fix.** The manual gives `helper & trap "kill $! 2> /dev/null || :" EXIT`, which also keeps the exit code under `set -e`.

**Test.** None; only the manual changed. I ran the line in dash and Bash.

**Cost.** None.

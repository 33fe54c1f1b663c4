# Node.js with its permission model did not start

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/heap-hook-stops-node-permissions/README) tells how it showed.

**Cause.** Every task's `NODE_OPTIONS` loads the hook that tells of a worker's full heap, and the permission model denies that file.

**Fix.** A task gets neither the hook nor a bound on its heaps if its command or variables have the option, or once its log has `ERR_ACCESS_DENIED`.

**Options that lost.** `--import` of a `data:` address and `--allow-fs-read` need no file, but versions that lack them refuse to start. Neither was tried. To take the hook out would let a worker's cut be accepted again.

**Test.** `tries::java_and_node_may_deny_themselves_the_hook`, which failed before.

**What is left.** A script that turns the model on and hides the error. `known_issues::java_and_node_hide_that_they_were_denied_the_hook` shows it.

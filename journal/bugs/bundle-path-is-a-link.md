# `{bundle}` was a link, which `find` does not follow

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/bundle-path-is-a-link/README) tells how it showed.

**Cause.** The run's folder had a link to the unpacked bundle, and tasks got the path of that link.

**Fix.** The link leads to the folder that the bundle lies in, so the path ends in the real folder. Its last part is the bundle's hash, which is the same on every node.

**Options that lost.** A mount needs namespaces, and paths must be equal without them. A last part `/.` is taken off by Python and Java. A constant last part would mean unpacking every bundle again.

**Test.** `tries::a_bundle_is_a_plain_folder_whose_numbers_fit_32_bits` in crates/runner/tests/tasks, which failed before.

**Cost.** An output that holds the path changes, in this release and with each change to the bundle.

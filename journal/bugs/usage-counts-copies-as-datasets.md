# `usage` counted copies as datasets

Found by a tester, a model that attacked power cuts, large fleets and clients.

**How it showed.** The same bytes were put under one name on two rovers. On the lander `usage` and `release --dry-run` counted two datasets. `ls -a site=x` could show the other put's attributes.

**Cause.** The catalogue visits copies, and a row came from the first copy whatever the filter.

**Fix.** `Catalog::visit` tells whether a copy is the first of its name, and `count`, which the release itself reports, counts names. Stowed names come in order, so only those that repeat are remembered.
Bytes are still those of all copies, since that is what the disk holds and a release frees. A row has the attributes of a copy that fits the filter.

**Cost.** A set of the matching names that are in memory, for the length of the call.

**Test.** `keeping::a_name_that_is_stored_twice_is_one_dataset_in_memory_and_stowed`.

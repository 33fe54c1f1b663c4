# A fleet of over 128 nodes missed a clash with stranded data

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/large-fleet-misses-stranded-clash/README) shows it.

**Cause.** A rover there takes neither stems nor the keepers' rolls, so it had nothing to compare its pack with.

**Fix.** A rover that has a stranded pack ferries.

**Test.** The script.

**Cost.** That rover takes what a ferrying one does, until it restarts.

**Behind other rovers.** A keeper still heard nothing if it met only rovers that did not ferry. A rover now ferries for a peer that ferries and has met no carrier, so that spreads just as far as the nearest lander.
Sending stems to all would cost every rover of every large fleet. `data_that_is_stranded_behind_a_rover_that_keeps_none_of_it_is_compared` failed before. A retired lander counts as none, which `so_is_data_whose_keepers_own_lander_has_gone` failed without.
In that test a lander that is gone and not retired needs no such rule.

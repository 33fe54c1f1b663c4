# A fleet of over 128 nodes missed a clash with stranded data

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/large-fleet-misses-stranded-clash/README) shows it.

**Cause.** A rover there takes neither stems nor the keepers' rolls, so it had nothing to compare its pack with.

**Fix.** A rover that has a stranded pack ferries.

**Test.** The script.

**Cost.** That rover takes what a ferrying one does, until it restarts. By reading, a keeper still hears nothing if it meets only rovers that do not ferry.

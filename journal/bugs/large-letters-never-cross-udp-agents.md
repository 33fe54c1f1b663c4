# Large letters never cross agents that are linked by UDP

A tester that is a model found it on real nodes, with [this script](../../tests/bugs/large-letters-never-cross-udp-agents/README). Between two agents that were linked by UDP, 100 kB were not saved in 10 hours.

**Cause.** Letters had up to 1 MB, and `dtnd` does not fragment.

**Fix.** A carrier tells the core its longest letter. For bundles that is 62 kB.

**Test.** `letters_fit_their_carrier`, and the size check in `letters_pass_as_bundles_also_after_the_agent_has_forgotten_all`.

**Second fix.** Each fragment of a bundle was taken for a letter, and refused. A node now joins them, in up to 16 MB of memory. `bundles_that_an_agent_has_cut_up_are_one_letter_each` replaces a test that was expected to fail.

**Cost and limits.** A fast route makes up to 17 times as many bundles. A restart loses the fragments that have come, and their letter is repeated like any lost one. The clock readings in a bulletin are not cut to fit.

# Large letters never cross agents that are linked by UDP

A tester that is a model found it on real nodes, with [this script](../../tests/bugs/large-letters-never-cross-udp-agents/README). Between two agents that were linked by UDP, 100 kB were not saved in 10 hours.

**Cause.** Letters had up to 1 MB, and `dtnd` does not fragment.

**Fix.** A carrier tells the core its longest letter. For bundles that is 62 kB.

**Test.** `letters_fit_their_carrier`, and the size check in `letters_pass_as_bundles_also_after_the_agent_has_forgotten_all`.

**Cost and limits.** A fast route makes up to 17 times as many bundles. Fragments are still not put together, and the scope and clock readings in a bulletin are not cut to fit.
`a_bundle_that_an_agent_has_cut_in_two_is_one_letter` is expected to fail.

# A version that a corrected file names is swapped by a later revision, if another of its inputs was given the same tag

A developer that is a model found it while fixing [revision-swaps-named-version](revision-swaps-named-version.md). It is open.

**Cause.** A revision records the tags that it has added, but not to which inputs. Files that read `map@A, library` and `map, library` both become `map@A, library@A` with the tag `@A`, byte for byte. No node can tell them apart until the stored form of a revision says more.

**Advice.** Name versions in a plan of their own, and submit a new one rather than revise it.

**Test.** `a_corrected_file_keeps_a_named_version_whose_tag_another_input_is_given` in crates/core/tests/nodes/revisions/named.rs is expected to fail.

# A later revision swapped a version that a corrected file names, if another of its inputs was given the same tag

A developer that is a model found it while fixing [revision-swaps-named-version](revision-swaps-named-version.md).

**Cause.** A revision recorded the tags that it had added, but not to which inputs. Files that read `map@A, library` and `map, library` both became `map@A, library@A` with the tag `@A`, byte for byte.

**Fix.** The new key `PlanKey::Named` lists such inputs, and the revision's tag covers it. Any other revision lacks the key, and so keeps its bytes and its id.

**Test.** `a_corrected_file_keeps_a_named_version_whose_tag_another_input_is_given` failed without the fix.

**Cost.** A key in format 1.7. If 0.5.0 stored such a revision, no node can tell which of the two files it came from. Revise that plan once more with its file.

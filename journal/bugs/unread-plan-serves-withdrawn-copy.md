# A node serves a revision's copy of a withdrawn task whose plan it lacks (open)

**How it shows.** A tester that is a model withdrew a task of a large plan in a cut, while a revision took that task along. A rover had the withdrawal and the revision, but not the large file, and served the copy with no note. 0.7.0 has it too.

**Cause** (read). `is_of_known_origin` follows a result's inputs, and not what its task is a copy of.

**A likely fix,** which was not tried: count a revision's copy of an unread plan's task as of unknown origin. By reading, editions and rivals have the same gap.

**Test.** [The script](../../tests/bugs/unread-plan-serves-withdrawn-copy/README) is expected to fail.

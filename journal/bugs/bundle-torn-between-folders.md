# `init` signed folders of a bundle that never existed together

A tester that is a model found it on real nodes. [Its script](../../tests/bugs/bundle-torn-between-folders/README) shows it.

**Cause.** Each folder was compared with itself before the next was read.

**Fix.** All folders are read once, then all again, and their times are compared around both passes.

**Test.** The script, and `nor_are_several_folders_taken_at_different_moments`.

**Cost.** None.

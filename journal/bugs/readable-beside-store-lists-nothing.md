# A readable folder that held the store could not be listed

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/readable-beside-store-lists-nothing/README) tells how it showed.

**Cause.** Landlock can only allow, so such a folder was replaced by its other entries. Only the folders of settings got the right to list back.

**Fix.** `Open::add`, which takes a folder apart, gives that right to each folder that it takes apart.

**Test.** `grants::what_is_open_depends_on_neither_layout_nor_words` in crates/runner/tests/tasks crosses eight layouts with eight words, and failed before.

**Cost.** That right reaches downward, so such a task can list the names in the node's folders, though it reads no byte. It could already test whether one exists.

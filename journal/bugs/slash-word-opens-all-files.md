# The word `/` in a command opened every file to its tasks

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/slash-word-opens-all-files/README) tells how it showed.

**Cause.** Each word that began with `/` was added to the kind's `readable`, so the separator of `cut -d /` granted the root.

**Fix.** `view::is_granted` judges a word by where it leads, for the sandbox and for readiness. The root, a scratch folder and a folder above one, such as `/dev`, grant nothing. A word is no longer the same as a `readable` path: a folder that it names keeps the secrets among the settings closed.

**Test.** `grants::what_is_open_depends_on_neither_layout_nor_words` in crates/runner/tests/tasks crosses eight layouts with eight words, and failed before. So did `a_word_opens_no_secret_among_the_settings`.

**Cost.** A run whose command has an absolute word outside its `readable` folders waits for one look on a spare thread. A kind that meant `/` as a grant needs `readable`.

**What is left.** A pattern that happens to be a folder, as in `grep /home`, still grants that folder. Nothing tells it from a path, and the manual promises those.

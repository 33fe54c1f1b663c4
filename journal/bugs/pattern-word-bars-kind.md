# A word such as `/root/d` or `/dev/stderr` barred a kind on an ordinary user's node

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/pattern-word-bars-kind/README) tells how it showed.

**Cause.** [The probe of named paths](closed-readable-folder-empties-run.md) took each word that it was refused for a closed file. It also followed `/dev/stderr` to the node's own stream.

**Fix.** Words for a process's own streams are no paths, and a word below `/root` grants nothing where tasks cannot enter that folder.

**Options that lost.** To bar a word only if the node can see that it exists would run a kind whose tables lie in a closed home, and accept its empty result.

**Test.** `grants::neither_a_pattern_nor_a_stream_is_taken_for_a_closed_path`, which failed before.

**What is left.** A real path below a closed `/root` is refused to the task and does not bar the kind, as in 0.7.0. A pattern that begins like another closed folder does bar it, and the changelog has the step.

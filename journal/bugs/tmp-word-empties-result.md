# A word that named a path in `/tmp` made that path read-only

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/tmp-word-empties-result/README) tells how it showed.

**Cause.** The word was taken for something installed, so the run's own `/tmp` had a link to the machine's, or was left out altogether.

**Fix.** A scratch folder, or an absent path in one, [grants nothing](slash-word-opens-all-files.md). What does exist there may be a script or a leftover of a run by hand, and nothing tells which. So each try gets a copy in its own `/tmp`, which serves both as the machine would by hand.

**Options that lost.** To link what exists leaves a leftover read-only, and its old bytes are then accepted. To grant nothing there hides a table that the command names, and a careless script goes on without it.

**Test.** `grants::a_scratch_path_in_the_command_works_as_by_hand_whatever_is_there`, which failed before.

**Cost.** The copy counts toward the memory limit. A run whose copies pass it fails, and says to list the path in `readable`.

**What is left.** Without namespaces there is no copy, and a run that would change such a path gives no result. An existing path stays read-only, unseen, where it shares its top folder in `/tmp` with the node's own files, its program or a `readable` path.

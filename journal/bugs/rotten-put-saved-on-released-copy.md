# A put whose copy rotted was called saved on a released one

Found by a tester, a model that read the fix of [put-wait-saved-on-released-copy](put-wait-saved-on-released-copy.md).

**How it showed.** A cut-off rover put released data again with `--wait`. The new copy rotted during the wait, and the put then printed `saved` and exited 0. The only copy was the released one on that rover.

**Cause.** The earlier fix only ranked a copy that a release covers last. Once the new copy was discarded, the old one spoke for the name again, with the tokens of keepers that had deleted it.

**Fix.** Such a copy reads `local` while the book shows a put here that no release covers, that has left the node, and that is not saved. `saved_elsewhere` already asks the same where no copy is left.

**Turned down.** The tester's fix, that no covered copy is saved. Data that is released and pinned has two keepers for good, and would read `local`.

**Cost.** A search of the book for each released raw copy that is looked up. It was not measured.

**Test.** `keeping::nor_is_it_once_the_new_copy_has_rotted`.

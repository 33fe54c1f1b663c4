# A failed try resumed from its checkpoint, and its short output was accepted

Found by a tester, a model that read the warden.

**How it showed.** Without namespaces, a program that handles a timer's signal failed after a checkpoint. Its next try began past the cause of the failure, and exited 0.

**Cause.** `supervise_until_settled` makes a try again if a signal could have disturbed it. The checkpoint was discarded only after a whole run had failed.

**Fix.** It is discarded after every failed try too, by the same function.

**Cost.** Such a try starts from the beginning.

**Test.** `checkpoints::that_of_a_failed_try_is_not_resumed`.

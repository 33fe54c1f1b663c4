# A restore left a rotten file as it was

**Found by.** A tester that is a model, on real nodes.

**How it showed.** After the guide's restore, the node deleted a rotten pack of which the backup had a sound copy.

**Cause.** rsync skips a file whose length and time are equal, and rot changes neither. For the same reason a rotten file in the backup was never copied again.

**Fix.** The guide's `copy` compares contents. Only the backup's second pass, for which the node is stopped, goes by times.

**Test.** tests/bugs/restore-keeps-rotten-file uses the guide's own `copy`, and showed the bug before.

**Cost.** A restore reads both copies.

# Tens of thousands of standbys froze a rover

A tester that is a model found it on real nodes of 0.7.0, with [a script](../../tests/bugs/repeated-put-of-many-packs-freezes-rover/README). After 44,000 repeats in a cut, one `ls` took 37 seconds of its core thread.

**Cause.** `first_of` searched all open packs, and the catalog called it for each pack. Each step and each put searched them too.

**Fix.** A map leads from a standby to its first pack. Standbys sort last among the open packs, and steps stop before them.

**Test.** The script. No test in Rust counts this work.

**What is left.** Standbys are open, so they are never stowed, and memory grows with the repeated items: by the tester's run, 160 MB for 500,000. Closing them would bound that, and send them all again.

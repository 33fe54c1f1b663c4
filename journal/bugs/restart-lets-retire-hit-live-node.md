# A restart let `retire` hit a node whose letter had just come

**Found by** a tester that is a model, with [a script](../../tests/bugs/restart-lets-retire-hit-live-node/README).

**How it showed.** An orbiter refused `retire earth`, was restarted by a new fleet file, and then took the same slip.

**Cause.** The check knew only the letters of this start.

**Fix.** `last_letter` falls back on the age of the correspondent's clock, if a letter brought that. It is stored, and leaves out the time in the post, as `heard` would not.

**Test.** `a_restart_does_not_forget_that_a_letter_has_just_come`.

**Cost.** Time for which the node was off may not count, so `--linked` can be needed for up to an hour after a long stop.

**What is left.** After a power cut the age is that of the clocks that were last stored.

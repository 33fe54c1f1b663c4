# The node's link got into a result

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/link-gets-into-result/README) tells how it showed.

**Cause.** A try with the link counted if that was followed and the working folder was not listed. A walk of `proc` alone met both terms.

**Fix.** [No walk reaches the link now.](folder-named-proc-gets-dots.md) And no try with it counts in which `proc` was listed, changed or removed, as the times of that folder tell. The warden's own check leaves those times alone.

**Test.** `habits::no_program_sees_the_link_or_gets_dots_for_walking_past_it`. It failed before, though at an earlier case.

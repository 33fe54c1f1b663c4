# On tmpfs, a program that walked its working folder got paths with dots

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/walk-on-tmpfs-gets-dots/README) tells how it showed.

**Cause.** Where no failed lookups are kept, the first try has the link. The walk followed it, which passed for a join.

**Fix.** [No walk reaches the link now.](folder-named-proc-gets-dots.md)

**Test.** `habits::no_program_sees_the_link_or_gets_dots_for_walking_past_it`, in its last layout. It failed before, though at an earlier case.

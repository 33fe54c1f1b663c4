# A program that walked its own folder `proc` got paths with dots

**Found by** a tester that is a model, on real nodes. [Its README](../../tests/bugs/folder-named-proc-gets-dots/README) tells how it showed.

**Cause.** [The fix for joined paths](link-in-working-folder.md) starts such a program once with the link, only to see whether it follows that. The link lay inside the program's folder, so a walk followed it too.

**Fix.** `proc/thread-self` now leads to a folder beside the working folder that can be passed through but not listed, and the link lies there. Only a path that spells it out reaches it.

**Options that lost.** The tester proposed to count no following after a listing, which would miss a program that both walks and joins. So would a decoy link. The order of the times of access is unknown within a tick. An unlistable folder inside `proc` would fail `rm -r` and `find`.

**A wrong step.** The warden's check of sizes looked up `proc/thread-self`, and that failed lookup then passed for the task's. The tests showed it.

**Test.** `habits::no_program_sees_the_link_or_gets_dots_for_walking_past_it`, which failed before.

**Cost.** A program that uses the name `proc` starts four times, [one more than before](scratch-proc-hides-join.md).

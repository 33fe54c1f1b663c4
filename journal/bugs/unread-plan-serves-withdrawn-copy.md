# A node served a revision's copy of a withdrawn task whose plan it lacked

**How it showed.** A tester that is a model withdrew a task of a large plan in a cut, while a revision took that task along. A rover had the withdrawal and the revision, but not the large file, and served the copy with no note. 0.7.0 has it too.

**Cause.** A withdrawal reaches what is built on its task, and also that task's copies. [The hold on reads](unread-upstream-plan-serves-withdrawn.md) followed only inputs.

**Fix.** `is_of_known_origin` follows every way that the trace takes: inputs, a revision's copies and their copies, editions, rivals, and equal results of the same name.

**A wrong guess.** The tester's fix, to test for a revision's copy, mends one way of four. And [the rule that spares older results](unread-plan-blocks-unrelated-reads.md) is wrong for two:
a rival or an equal result can be older than the plan through which it is withdrawn. That rule now holds only for a plan that has neither.

**Cost.** Without the file, a node can tell only which plans hold copies, and not which tasks. So it holds back all copies that a revision took from that plan, and all results of a plan with the same name and size, or with one equal result.
That lasts until the file comes, or its homes are gone. `--stale` reads them.

**Tests.** [The script](../../tests/bugs/unread-plan-serves-withdrawn-copy/README), and the four `so_is_…` in crates/core/tests/nodes/standing/rivals/unread.rs. Each asks a node that has the file what is withdrawn, and takes the file away. All failed before.

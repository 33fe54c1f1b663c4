# upgrade-after-hand-edit-locks-init, and init-compares-with-retired-nodes-file

**Found by** a tester that is a model, on real nodes, in a trial of the fix for [init-in-place-skips-role-check](init-in-place-skips-role-check.md), which caused both.

**How it showed.** A node's fleet file had been edited by hand under 0.3.0. After the upgrade every node refused plans until it had a signed file, and `init` refused to sign one.
In another folder, `init` signed a second program under one version.

**Cause.** With no signed copy of its own, `init` looked in the nodes' folders. But 0.3.0 made those files hard links to one, so an edit changed them all, except a retired node's old one.
The test had imitated 0.3.0 with separate copies.

**Fix.** The nodes' folders are not asked. If no copy verifies, the operator's own file is compared with the folder's, as in 0.3.0. Only the edited file itself is refused.

**Tests.** `the_operators_own_file_is_signed_though_no_copy_is_as_it_was_signed` and `no_change_is_checked_against_the_old_file_of_a_retired_node` in crates/deploy/tests/init.rs failed before.

**Cost.** An operator who edits the signed file before the first `init` of 0.4.0 must undo that once. Until that `init`, nodes that have only the edited file refuse plans that name no witnesses.
The tester's script submits before it runs `init`, so it still exits 1. After `init`, all five of its nodes take a plan.

# inputs-only-on-slotless-nodes

**Found by** a tester that is a model (verdicts), on real nodes at a728b13.

**How it showed.** A rover saved its frames on two landers without slots, and was destroyed. Its four tasks were still waiting 55
hours later, beside two idle rovers.

**Cause.** Only a node that both has a task's lead input and can run it would claim it. Tasks with `nodes`, `cores` or `memory` had a
way out, but a node without slots, or without the program, did not count as unfit.

**Fix.** A node that has the lead input of an overdue task, and cannot run it, marks the task *stranded* in its cell, unless the holder
is in touch or a keeper of the input can run it. Any node that can run a stranded task may claim it, and fetches the input. The mark
replaces the site that an unfit node used to announce for a choosy task.

**Options that lost.**
- The tester's suggestion was that the keeper claims, and hands the task on. But the policy sizes claims by the claimer's own slots,
  so a node with none claims nothing that is late. And an archive that meets only relays has nobody to hand it to.
- Announcing the keeper as the task's site needs no new fact. But a site may already be named, and be the dead rover itself. And
  letting every node claim whatever has a sure site would take work from each cut-off team that alone has its inputs.

**Test.** `a_task_is_claimed_though_only_nodes_without_slots_have_its_input` in crates/sim/tests/sim/claims.rs. It also has the
input two hops away, on archives.

**Cost.** A new variant in the encoding of a task's sites, in disk format 1.5 and wire version 5. Where one keeper lacks a program
and the other has it, a node that must fetch the input may claim in that keeper's place.

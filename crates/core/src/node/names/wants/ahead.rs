//! The inputs to fetch before a plan begins.

use std::collections::BTreeSet;

use crate::ids::NameKey;
use crate::node::access::NamesMut;

/// Only the plans that begin first are prepared for.
const PLANS: usize = 8;
/// So many neighbouring tasks are compared. An input that more share is spread unasked.
const NEIGHBOURS: usize = 64;
/// About the most inputs that are spelled out at a time.
const INPUTS: u32 = 10_000;

impl NamesMut<'_> {
    /// The absent inputs that several of this node's tasks will read once their plan begins. Leads are
    /// left out, since tokens travel to those.
    pub(super) fn inputs_ahead(&self) -> BTreeSet<NameKey> {
        let (mut read, mut wanted, mut inputs) = (BTreeSet::new(), BTreeSet::new(), 0);
        for plan in self.plans.standing().next_to_begin().take(PLANS) {
            let Some(known) = self.plans.get(&plan) else { continue };
            let held = self.cx.ledger.tasks(plan, 0..known.header.tasks).filter(|(_, cell)| {
                cell.holder() == Some(self.cx.me) && cell.needs_run(false, self.cx.attempts())
            });
            for (tasks, block) in held.flat_map(|(tasks, _)| known.plan.by_block(tasks)) {
                for task in tasks.take(NEIGHBOURS).filter(|_| block.input_count > 1) {
                    inputs += block.input_count;
                    if inputs > INPUTS {
                        return wanted;
                    }
                    for (name, position) in known.real_inputs(task) {
                        let key = NameKey::of(&name);
                        if position != block.lead
                            && !read.insert(key)
                            && known.plan.producer(&name).is_none()
                            && self.lookup().input_copy(plan, &name).is_err()
                        {
                            wanted.insert(key);
                        }
                    }
                }
            }
        }
        wanted
    }
}

//! The checks that only the submitting node makes. Each reasons on templates first, and expands
//! only the blocks that this leaves in doubt.

use std::collections::BTreeSet;

use super::graph::Budget;
use super::index::ByHead;
use super::{
    BlockDef, MAX_LISTED_INPUTS, MAX_NAME_BYTES, MAX_PLAN_BYTES, MAX_PRIORITY, MAX_WIDE_INPUTS,
    NARROW_INPUTS, Plan, PlanError, Templates, Values, same_version,
};
use crate::fleet::Fleet;
use crate::ids::NodeId;
use crate::needs::Demand;
use crate::time::HOUR;

/// How many tasks of a cycle an error names.
const SHOWN_OF_CYCLE: usize = 6;

/// A plan's blocks as they were written, to which errors point. A table has merged them.
pub(super) trait Written {
    fn block_of(&self, task: u32) -> usize;
    fn name_of(&self, block: usize) -> String;
}

impl Written for Plan {
    fn block_of(&self, task: u32) -> usize {
        self.block_index(task)
    }

    fn name_of(&self, block: usize) -> String {
        self.def.blocks[block].name.clone()
    }
}

pub(super) fn check_size(encoded_bytes: usize) -> Result<(), PlanError> {
    if encoded_bytes > MAX_PLAN_BYTES {
        let cause = format!("the plan exceeds {MAX_PLAN_BYTES} bytes; use `each`, or split it");
        return Err(PlanError::of_plan(cause));
    }
    Ok(())
}

/// Whether the input has a star that is not written `{*}`, or a variable whose value is just one.
fn has_wildcard(input: &str, def: &BlockDef) -> bool {
    let is_star = |(name, values): &(String, Values)| {
        matches!(values, Values::List(words) if words.iter().any(|word| word == "*"))
            && input.contains(&format!("{{{name}}}"))
    };
    input.contains('*') && input.replace("{*}", "").contains('*') || def.each.iter().any(is_star)
}

impl Plan {
    /// The checks that only the submitting node makes: kinds, nodes, names used twice, cycles.
    pub fn check(&self, fleet: &Fleet) -> Result<(), PlanError> {
        self.check_header(fleet)?;
        // A revision may only drop tasks.
        if self.blocks.is_empty() && self.def.revision().is_none() {
            return Err(PlanError::of_key("tasks", "the plan has no tasks"));
        }
        check_size(self.def.encode().len())?;
        for (k, (def, templates)) in self.def.blocks.iter().zip(&self.templates).enumerate() {
            self.check_block(def, templates, fleet).map_err(|error| error.in_block(k))?;
        }
        self.check_width(self)?;
        self.check_graph()?;
        self.check_editions(self)?;
        self.check_inputs_outside(self)
    }

    /// Refuses a plan whose results no node could hold or send.
    pub(super) fn check_width(&self, written: &impl Written) -> Result<(), PlanError> {
        let mut total = 0;
        for block in self.blocks.iter().filter(|block| block.input_count > NARROW_INPUTS) {
            total += block.tasks.len() as u64 * u64::from(block.input_count);
            let cause = if block.input_count > MAX_LISTED_INPUTS {
                format!(
                    "a task has {} inputs, over the limit of {MAX_LISTED_INPUTS}",
                    block.input_count
                )
            } else if total > MAX_WIDE_INPUTS {
                format!(
                    "the tasks with over {NARROW_INPUTS} inputs have more than {MAX_WIDE_INPUTS} in all"
                )
            } else {
                continue;
            };
            let cause =
                format!("{cause}; let other tasks gather them into a few trees, and read those");
            return Err(
                PlanError::of_key("inputs", cause).in_block(written.block_of(block.tasks.start))
            );
        }
        Ok(())
    }

    /// Refuses names used twice, and cycles.
    pub fn check_graph(&self) -> Result<(), PlanError> {
        self.check_unique()?;
        self.check_acyclic(&self.needs.looping(self.blocks.len()), self)
    }

    pub(super) fn check_header(&self, fleet: &Fleet) -> Result<(), PlanError> {
        let name = &self.def.name;
        if name.is_empty()
            || name.len() > MAX_NAME_BYTES
            || name.contains(char::is_control)
            || name.trim() != name
        {
            let cause = format!(
                "a plan's name must be 1 to {MAX_NAME_BYTES} bytes of plain text, with no space at either end"
            );
            return Err(PlanError::of_key("name", cause));
        }
        if let Some(home) = self.def.home() {
            check_party(home, fleet).map_err(|cause| PlanError::of_key("home", cause))?;
        }
        self.check_witnesses(fleet).map_err(|cause| PlanError::of_key("witnesses", cause))
    }

    /// The nodes that any of its tasks is `near`, and the `home` that it names.
    pub fn nears(&self) -> BTreeSet<NodeId> {
        let home = self.def.home();
        if self.table.is_some() {
            let nears = self.blocks.iter().filter_map(|block| self.near(block.tasks.start));
            return nears.chain(home).collect();
        }
        let names = self.templates.iter().flat_map(|block| &block.near).flat_map(|near| near.all());
        names.filter_map(|name| self.nodes.get(&name).copied()).chain(home).collect()
    }

    /// Whether some task has the highest priority, or at most an hour.
    pub fn is_urgent(&self) -> bool {
        self.blocks.iter().any(|it| it.priority >= MAX_PRIORITY || it.deadline <= HOUR)
    }

    fn check_witnesses(&self, fleet: &Fleet) -> Result<(), String> {
        let witnesses = &self.def.witnesses;
        if witnesses.len() == 1 {
            return Err("one witness is a single point of failure; name four, or none".into());
        }
        for (k, &witness) in witnesses.iter().enumerate() {
            check_party(witness, fleet)?;
            if witnesses[..k].contains(&witness) {
                return Err(format!("the witness {:?} is named twice", fleet.node(witness).name));
            }
        }
        Ok(())
    }

    pub(super) fn check_block(
        &self,
        def: &BlockDef,
        templates: &Templates,
        fleet: &Fleet,
    ) -> Result<(), PlanError> {
        let Some(kind) = fleet.kinds.get(&def.kind).filter(|it| it.name(&def.kind) == def.kind)
        else {
            let current = fleet.kinds.iter().filter(|(key, kind)| kind.name(key) == *key);
            let known = current.map(|(key, _)| key.as_str()).collect::<Vec<_>>().join(", ");
            let cause = format!("unknown kind {:?}; the fleet has: {known}", def.kind);
            return Err(PlanError::of_key("kind", cause));
        };
        let is_kept = || fleet.kinds.contains_key(&format!("{}@{}", def.kind, def.kind_version));
        if !same_version(&kind.version, &def.kind_version) && !is_kept() {
            let cause = format!(
                "the plan wants version {:?} of {:?}, but this fleet file has {:?}",
                def.kind_version, def.kind, kind.version
            );
            return Err(PlanError::of_key("kind", cause));
        }
        let demand = Demand::new(fleet, &def.kind, &def.keys).lasting(&def.kind, def.runtime);
        demand.check(def.verify).map_err(|(key, cause)| PlanError::of_key(key, cause))?;
        templates.name.check_names().map_err(|error| PlanError::of_key("name", error))?;
        for (_, input) in &templates.inputs {
            input.check_names().map_err(|error| PlanError::of_key("inputs", error))?;
        }
        if let Some(input) = def.inputs.iter().find(|input| has_wildcard(input, def)) {
            let cause = format!(
                "the input {input:?} holds a *, which matches nothing; list the names, as in \
                 {{0..9}} or {{3,5,7}}, or write {{*}} for a star that is part of the name"
            );
            return Err(PlanError::of_key("inputs", cause));
        }
        for (key, nodes) in [("near", templates.near.as_slice()), ("deliver", &templates.deliver)] {
            let mut names = nodes.iter().flat_map(|node| node.all());
            if let Some(unknown) = names.find(|name| !self.nodes.contains_key(name)) {
                return Err(PlanError::of_key(key, format!("unknown node {unknown:?}")));
            }
        }
        if (templates.args.iter()).any(|arg| arg.uses(0)) {
            return Err(PlanError::of_key("args", "an argument holds a NUL character"));
        }
        Ok(())
    }

    fn check_unique(&self) -> Result<(), PlanError> {
        let by_head = ByHead::new(self.templates.iter().map(|block| &block.name));
        let mut budget = Budget::new();
        for (k, block) in self.templates.iter().enumerate() {
            let name = &block.name;
            // A literal name is looked up at once, which finds any template that gives it too.
            let mut in_doubt = name.holes.is_empty() || !name.is_one_to_one();
            if !in_doubt {
                for (other, _) in by_head.candidates(&name.head).filter(|c| (c.1 as usize) < k) {
                    in_doubt |= budget.may_overlap(name, other)?;
                }
            }
            if in_doubt {
                self.blocks[k]
                    .tasks
                    .clone()
                    .try_for_each(|task| self.check_sole_producer(task, self))?;
            }
        }
        Ok(())
    }

    pub(super) fn check_sole_producer(
        &self,
        task: u32,
        written: &impl Written,
    ) -> Result<(), PlanError> {
        let name = self.name(task);
        let mut twin = None;
        self.producers(&name, |other| twin = twin.or((other != task).then_some(other)));
        let Some(twin) = twin else { return Ok(()) };
        let [first, second] = [task.min(twin), task.max(twin)].map(|task| written.block_of(task));
        let place = if first == second {
            ": the block's name must tell all its tasks apart".to_owned()
        } else {
            format!(", also by the block {:?}", written.name_of(first))
        };
        Err(PlanError::of_key("name", format!("the name {name:?} is used twice{place}"))
            .in_block(second))
    }

    /// Searches from the tasks of the written blocks that are `looping`.
    pub(super) fn check_acyclic(
        &self,
        looping: &[bool],
        written: &impl Written,
    ) -> Result<(), PlanError> {
        #[derive(Clone, Copy, PartialEq)]
        enum Mark {
            New,
            OnPath,
            Done,
        }
        if !looping.contains(&true) {
            return Ok(());
        }
        let mut marks = vec![Mark::New; self.task_count() as usize];
        for root in (0..self.task_count()).filter(|&task| looping[written.block_of(task)]) {
            if marks[root as usize] == Mark::Done {
                continue;
            }
            // Depth first, with each task's next input to follow.
            let mut path = vec![(root, 0)];
            while let Some((task, position)) = path.pop() {
                if position == self.block(task).input_count {
                    marks[task as usize] = Mark::Done;
                    continue;
                }
                marks[task as usize] = Mark::OnPath;
                path.push((task, position + 1));
                let Some(needed) = self.producer(&self.input(task, position)) else { continue };
                match marks[needed as usize] {
                    Mark::New => path.push((needed, 0)),
                    Mark::OnPath => {
                        return Err(self.cycle(needed, &path).in_block(written.block_of(needed)));
                    }
                    Mark::Done => {}
                }
            }
        }
        Ok(())
    }

    fn cycle(&self, start: u32, path: &[(u32, u32)]) -> PlanError {
        let mut cycle = path.iter().map(|&(task, _)| task).skip_while(|&task| task != start);
        let mut names: Vec<_> = cycle.by_ref().take(SHOWN_OF_CYCLE).map(|t| self.name(t)).collect();
        names.extend(cycle.next().map(|_| "...".to_owned()));
        names.push(self.name(start));
        PlanError::of_key("inputs", format!("a cycle: {}", names.join(" needs ")))
    }
}

/// Refuses a node that can be neither a home nor a witness.
fn check_party(node: NodeId, fleet: &Fleet) -> Result<(), String> {
    if !fleet.contains(node) {
        return Err(format!("node number {} is not in the fleet", node.0));
    }
    if fleet.is_relay(node) {
        return Err(format!("{:?} is a relay, which only carries", fleet.node(node).name));
    }
    Ok(())
}

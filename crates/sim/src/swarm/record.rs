//! What the swarm remembers of a case besides the audit, and the checks that rest on it.

use std::collections::{BTreeMap, BTreeSet};

use corvid_audit::evidence::Evidence;
use corvid_core::fleet::Role;
use corvid_core::ids::{NameKey, NodeId};
use corvid_core::io::Command;
use corvid_core::ledger::decrees::Seal;
use corvid_core::pack::Item;
use corvid_core::time::{Millis, SECOND};

use super::announcements::Announcements;
use super::pool::Contents;
use super::progress::{is_kept, lost_data_since};
use crate::{Simulation, Whim};

/// A put is answered after a sync or two.
const ANSWER_TIME: Millis = 2 * SECOND;

#[derive(Default)]
pub struct Record {
    pub contents: Contents,
    pub announcements: Announcements,
    /// When each name was last put on each node.
    puts: BTreeMap<(String, NodeId), Millis>,
    /// The names that a planner may have put again, pinned, or had a plan of the pool read.
    touched: BTreeSet<String>,
}

impl Record {
    pub fn new(whims: &[Whim]) -> Self {
        let mut touched = BTreeSet::new();
        for whim in whims {
            match &whim.command {
                Command::Put { name, .. } => touched.extend([name.clone()]),
                Command::Pin { names, keep: true, .. } => touched.extend(names.iter().cloned()),
                Command::Seal(sealing) => touched.extend([Seal::list_name(&sealing.prefix)]),
                Command::SealCounted { prefix, .. } => touched.extend([Seal::list_name(prefix)]),
                Command::Submit(_) => touched.extend(["map/0".to_owned()]),
                _ => {}
            }
        }
        Self { touched, ..Self::default() }
    }

    pub fn catch_up(&mut self, world: &mut Simulation) {
        for (at, node, evidence) in world.take_evidence() {
            self.contents.observe(&evidence);
            self.announcements.observe(node, &evidence);
            if let Evidence::Produced { name, .. } = evidence {
                self.puts.insert((name, node), at);
            }
        }
    }

    /// When the node last answered a put of the name.
    pub fn last_put(&self, name: &str, node: NodeId) -> Option<Millis> {
        self.puts.get(&(name.to_owned(), node)).copied()
    }

    /// No release takes what was put after it, though the name had been put before.
    pub fn check_puts(&self, world: &Simulation) -> Result<(), String> {
        let fleet = &world.scenario().fleet;
        for ((name, maker), &at) in &self.puts {
            let asked = at.saturating_sub(ANSWER_TIME);
            if !is_kept(world, name)
                && !world.audit().was_released_since(name, asked)
                && !lost_data_since(world, *maker, asked)
            {
                let maker = &fleet.node(*maker).name;
                return Err(format!("{name} was put on {maker} at {at} ms, and is on no node"));
            }
        }
        Ok(())
    }

    /// A counted seal has so many names. A node that has lost none grants just the right count, whoever is away.
    pub fn check_counted_seals(&self, world: &Simulation, whims: &[Whim]) -> Result<(), String> {
        let fleet = &world.scenario().fleet;
        for Whim { during, node, command, .. } in whims {
            let Command::SealCounted { prefix, count } = command else { continue };
            let list_on = |id| world.node(id)?.ledger().seal(NameKey::of(prefix))?.names();
            let mut lists = fleet.ids().filter_map(list_on);
            if let Some(list) = lists.find(|it| it.len() != *count as usize) {
                return Err(format!("{prefix} was sealed as {list:?} by a count of {count}"));
            }
            let puts = Vec::from_iter(whims.iter().filter_map(|it| match &it.command {
                Command::Put { name, .. } if name.starts_with(prefix) => {
                    Some((name, it.during.start))
                }
                _ => None,
            }));
            let is_there = |&(name, asked): &(&String, Millis)| {
                self.last_put(name, *node).is_some_and(|answered| answered < during.start)
                    && !lost_data_since(world, *node, asked)
            };
            let (taken, is_sealed) = (puts.len(), list_on(*node).is_some());
            if puts.iter().all(is_there)
                && world.is_awake(*node)
                && is_sealed != (taken == *count as usize)
            {
                let outcome = if is_sealed { "granted" } else { "refused" };
                return Err(format!(
                    "{prefix} has {taken} names, and a count of {count} was {outcome}"
                ));
            }
        }
        Ok(())
    }

    /// No disk has a pack of raw data that a release has once deleted everywhere, and that nothing
    /// holds. The `nodes` are all that are left, and have long been linked.
    pub fn check_purged(&self, world: &Simulation, nodes: &[NodeId]) -> Result<(), String> {
        let (scenario, audit) = (world.scenario(), world.audit());
        // A node that may yet return is waited for, and raw data is deleted only from two landers.
        let is_left = |id| nodes.contains(&id) || audit.was_retired(id);
        let landers = nodes.iter().filter(|&&id| scenario.fleet.role(id) > Role::Rover);
        if !scenario.fleet.ids().all(is_left) || landers.count() < 2 {
            return Ok(());
        }
        let mut held = self.touched.clone();
        held.extend(audit.standing_pins(world.now()).into_iter().map(|(.., name)| name.to_owned()));
        let derived = audit.derived_plans();
        let submitted = scenario.submissions.iter().map(|submission| &submission.plan);
        for plan in submitted.chain(derived.iter().map(|it| &it.plan)) {
            let open = (0..plan.task_count()).filter(|&it| !audit.was_accepted(&plan.name(it)));
            held.extend(open.flat_map(|task| plan.inputs(task)));
        }
        let is_back = |item: &Item| {
            item.is_raw() && audit.was_purged(&item.name) && !held.contains(&*item.name)
        };
        for &id in nodes {
            let packs = world.disk(id).good_packs();
            if let Some(pack) = packs.iter().find(|pack| pack.items.iter().all(is_back)) {
                let (name, node) = (&pack.items[0].name, &scenario.fleet.node(id).name);
                return Err(format!(
                    "{name} was deleted on release, and is on {node} in {}",
                    pack.id
                ));
            }
        }
        Ok(())
    }
}

//! Taking orders to pin and unpin.

use std::collections::BTreeSet;

use super::NamesMut;
use crate::ids::{NameKey, NodeId};
use crate::io::{Refusal, Reply};
use crate::ledger::pins::PINS;
use crate::plan::check_name;

impl NamesMut<'_> {
    pub fn pin(&mut self, node: NodeId, names: Vec<String>, keep: bool) -> Result<Reply, Refusal> {
        if !self.cx.fleet.contains(node) {
            return Err(Refusal::Invalid(format!("the fleet has no node number {}", node.0)));
        }
        names.iter().try_for_each(|name| check_name(name))?;
        let names = BTreeSet::from_iter(names);
        let keys = BTreeSet::from_iter(names.iter().map(|name| NameKey::of(name)));
        let (is_retired, ledger) = (self.cx.is_retired(node), &mut self.cx.ledger);
        let pinned = keys.iter().filter(|&&name| ledger.is_pinned(node, name)).count() as u32;
        let unpinned = keys.len() as u32 - pinned;
        if !keep {
            ledger.unpin(node, &keys);
            let unknown =
                keys.iter().filter(|&&it| !ledger.was_ever_pinned(node, it)).count() as u32;
            let unchanged = unpinned - unknown;
            return Ok(Reply::Pinned { changed: pinned, unchanged, unknown, released: 0 });
        }
        if is_retired {
            let name = &self.cx.fleet.node(node).name;
            return Err(Refusal::Invalid(format!(
                "{name} is retired, so a pin on it would bring no copy"
            )));
        } else if unpinned > 0 && ledger.pins(node).count() + unpinned as usize > PINS {
            return Err(Refusal::Invalid(format!("a node can have at most {PINS} pins")));
        }
        ledger.pin(node, self.cx.start, &keys);
        let releases = &self.storage.releases().known;
        let released = names.iter().filter(|name| releases.matches(name)).count() as u32;
        Ok(Reply::Pinned { changed: unpinned, unchanged: pinned, unknown: 0, released })
    }
}

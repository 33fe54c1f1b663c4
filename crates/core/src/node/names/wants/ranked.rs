//! Fetches to which a planner has given a priority.
//!
//! They are lists in the ledger, one for each priority. So they outlast a restart, and do not take
//! turns with the node's other wants, which a pass every few hours could miss each time.

use std::collections::BTreeSet;

use super::REQUEST_LIFE;
use crate::ids::{NameKey, NodeId};
use crate::io::Refusal;
use crate::ledger::runs::Shared;
use crate::ledger::values::{Wants, hybrid_timestamp, next_revision};
use crate::ledger::{Shard, ShardKey};
use crate::node::demand::{Asker, List};
use crate::node::names::NamesMut;
use crate::plan::MAX_PRIORITY;
use crate::time::{HOUR, Millis, SECOND};

/// The most names that a node asks for at one priority: 50 kB to gossip.
const MOST_NAMES: usize = 4_096;
/// A list stands this long after a name was added, since a round trip to Mars can take days.
const LIFE: Millis = 7 * 24 * HOUR;

impl NamesMut<'_> {
    fn ranked(&self, node: NodeId, priority: u8) -> Option<Shared<Wants>> {
        match &*self.cx.ledger.shard(ShardKey::Ranked(node, priority))? {
            Shard::Ranked(list) => Some(list.clone()),
            _ => None,
        }
    }

    fn write_ranked(&mut self, priority: u8, list: Wants) {
        self.cx
            .ledger
            .add(ShardKey::Ranked(self.cx.me, priority), Shard::Ranked(Shared::new(list)));
    }

    pub fn ranked_changed(&mut self, node: NodeId, priority: u8) {
        if let Some(list) = self.ranked(node, priority) {
            self.note_asked(Asker { node, list: List::Ranked(priority) }, list.value.clone());
        }
    }

    /// Asks for the names at this priority, in place of any other.
    pub fn request_at(&mut self, names: &[String], priority: u8) -> Result<(), Refusal> {
        if priority > MAX_PRIORITY {
            return Err(Refusal::Invalid(format!("the priority must be from 0 to {MAX_PRIORITY}")));
        }
        let keys = names.iter().map(|name| NameKey::of(name));
        let names: BTreeSet<_> = keys.filter(|&it| !self.is_met(it)).collect();
        let mut all = names.clone();
        all.extend(self.ranked(self.cx.me, priority).iter().flat_map(|list| &list.value));
        if all.len() > MOST_NAMES {
            return Err(Refusal::Invalid(format!(
                "a node asks for at most {MOST_NAMES} datasets at one priority; wait for some, or pin the rest"
            )));
        }
        for each in 0..=MAX_PRIORITY {
            let known = self.ranked(self.cx.me, each);
            let before = known.as_ref().map_or(&[][..], |list| &list.value);
            let value = match each == priority {
                true => Vec::from_iter(all.iter().copied()),
                false => before.iter().copied().filter(|name| !names.contains(name)).collect(),
            };
            if value != before {
                let revision =
                    hybrid_timestamp(known.map(|it| it.revision), self.cx.mission_time());
                self.write_ranked(each, Wants { revision, value });
                self.cx.push_soon();
            }
        }
        for name in names {
            self.request(name, REQUEST_LIFE);
        }
        Ok(())
    }

    /// Takes out the names that have come, and ends the lists whose time is over.
    pub(super) fn prune_ranked(&mut self) {
        for priority in 0..=MAX_PRIORITY {
            let Some(list) = self.ranked(self.cx.me, priority) else { continue };
            let stands = self.cx.mission_time() < Millis::from(list.revision) * SECOND + LIFE;
            let unmet = list.value.iter().copied().filter(|&name| stands && !self.is_met(name));
            let value = Vec::from_iter(unmet);
            if value != list.value {
                self.write_ranked(
                    priority,
                    Wants { revision: next_revision(Some(list.revision)), value },
                );
            }
        }
    }
}

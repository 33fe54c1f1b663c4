//! A put that is repeated and stores nothing rests on the packs that had its bytes. Releases that came
//! before it do not cover it, so its node or two others must go on having one of those.
//!
//! The audit sees no open pack, and so can tell only at the end whether a put had a copy of its own.

use corvid_core::ids::{Hash, NameKey, NodeId, PackId};
use corvid_core::time::Millis;
use rustc_hash::FxHashMap;

use crate::auditor::Auditor;
use crate::copies::PackCopies;
use crate::findings::Promise;

#[derive(Debug, Default)]
pub struct RenewedCheck {
    puts: Vec<Put>,
    /// The places of those whose name each pack had by then.
    resting_on: FxHashMap<PackId, Vec<usize>>,
}

#[derive(Debug)]
struct Put {
    name: String,
    hash: Hash,
    node: NodeId,
    answered: Millis,
    /// The first deletion that left it too few copies.
    let_down: Option<(Millis, NodeId)>,
}

impl RenewedCheck {
    pub fn holds_open(&mut self, node: NodeId, hash: Hash) {
        for put in self.puts.iter_mut().filter(|it| (it.node, it.hash) == (node, hash)) {
            put.let_down = None;
        }
    }
}

impl Auditor {
    pub(crate) fn note_repeated_put(&mut self, at: Millis, node: NodeId, name: &str, hash: Hash) {
        let Some(packs) = self.raw_packs.get(&NameKey::of(name)) else { return };
        let RenewedCheck { puts, resting_on } = &mut self.renewed;
        for &pack in packs {
            resting_on.entry(pack).or_default().push(puts.len());
        }
        puts.push(Put { name: name.into(), hash, node, answered: at, let_down: None });
    }

    /// Call once the node's copy has been removed.
    pub(crate) fn review_repeated_puts(&mut self, at: Millis, node: NodeId, pack: PackId) {
        for &place in self.renewed.resting_on.get(&pack).into_iter().flatten() {
            let put = &self.renewed.puts[place];
            let is_enough = |it: &PackCopies| {
                it.holders.contains(&put.node) || it.holders.len() + it.bereft.len().min(1) >= 2
            };
            let since = put.answered.saturating_sub(self.slack);
            if !self.was_released_since(&put.name, since) && !self.copies_of(put).any(is_enough) {
                self.renewed.puts[place].let_down.get_or_insert((at, node));
            }
        }
    }

    fn copies_of(&self, put: &Put) -> impl Iterator<Item = &PackCopies> {
        self.packs_of(&put.name).into_iter().filter_map(|pack| self.copies.of(pack))
    }

    pub(crate) fn check_repeated_puts(&mut self) {
        for put in &self.renewed.puts {
            let Some((at, deleter)) = put.let_down else { continue };
            let since = put.answered.saturating_sub(self.slack);
            let is_hit = |&(node, then): &(NodeId, Millis)| node == put.node && then >= since;
            if self.copies_of(put).all(|it| it.first_stored < since)
                && !self.disk_losses.iter().chain(&self.rots).any(is_hit)
            {
                self.findings.broke(Promise::Saved, |fleet| {
                    let [maker, deleter] = [put.node, deleter].map(|it| &fleet.node(it).name);
                    let [put_s, at_s] = [put.answered, at].map(|it| it as f64 / 1e3);
                    format!(
                        "{deleter} had left {} on too few disks at {at_s:.3} s, though it was put \
                         again on {maker} at {put_s:.3} s, after its last release",
                        put.name
                    )
                });
            }
        }
    }
}

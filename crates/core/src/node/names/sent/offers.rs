//! Which starts a pack was offered to before it left, so that a seal need hear only those.
//!
//! A running start forgets nothing. If none of them has the pack or knows of a keeper, no node has it.

use super::has_left;
use crate::ids::{NodeId, PackId, StartId};
use crate::io::mail::MailEffect;
use crate::io::{Effect, Write};
use crate::ledger::runs::digest_of;
use crate::node::names::NamesMut;
use crate::record::Record;

/// So many packs share their entries, since the list is kept for good.
const PACKS_AN_ENTRY: u32 = 16;

/// Its nonce has a digest of each start. No later word can clear an offer to an unknown start.
fn entry(pack: PackId, node: NodeId, start: Option<StartId>) -> PackId {
    let [[a, b, c, ..], [d, e, f, ..]] =
        [Some(pack.start), start].map(|it| digest_of(&it).to_le_bytes());
    PackId { start: StartId { node, nonce: [a, b, c, d, e, f] }, seq: pack.seq / PACKS_AN_ENTRY }
}

pub(super) fn receiver_of(effect: &Effect) -> Option<(NodeId, bool)> {
    match effect {
        Effect::Send(peer, _) => Some((*peer, true)),
        Effect::Mail(MailEffect::Post(reader, _)) => Some((*reader, false)),
        _ => None,
    }
}

impl NamesMut<'_> {
    /// Any start may read a letter. The start that made an older pack may have listed no offers.
    pub(super) fn list_offer(&mut self, pack: PackId, (peer, in_session): (NodeId, bool)) {
        let start =
            self.cx.sync.start_of(peer).filter(|_| in_session && pack.start == self.cx.start);
        let entry = entry(pack, peer, start);
        if !self.has_left(pack) && self.names.sent.offers.insert(entry) {
            self.cx.write(Write::Put(Record::Sent(entry, 1)));
        }
    }

    fn has_left(&self, pack: PackId) -> bool {
        self.cx.ledger.pack(pack).is_some_and(|cell| has_left(cell, self.cx.me))
    }

    /// The nodes that the pack was offered to, if it has no keeper and each is here as the same start.
    fn linked_receivers(&self, pack: PackId) -> Option<Vec<NodeId>> {
        let any = entry(pack, self.cx.me, None);
        let runs = self.names.sent.offers.runs();
        let its = runs
            .filter(|(it, seqs)| it.nonce[..3] == any.start.nonce[..3] && seqs.contains(&any.seq));
        let linked = its.map(|(listed, _)| {
            let start = self.cx.sync.start_of(listed.node)?;
            (entry(pack, start.node, Some(start)).start == listed).then_some(start.node)
        });
        linked.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty() && !self.has_left(pack))
    }

    /// Takes packs whose rolls have been asked for, and have not come.
    pub(super) fn are_denied_by_receivers(&mut self, packs: &[PackId]) -> bool {
        let receivers = packs.iter().map(|&pack| self.linked_receivers(pack));
        let Some(receivers) = receivers.collect::<Option<Vec<_>>>() else { return false };
        let sweeps = &mut self.cx.sync.sweeps;
        let ticket = *self.names.sent.inquiry.get_or_insert_with(|| sweeps.ask_afresh());
        receivers.into_iter().flatten().all(|node| sweeps.has_answered(ticket, node))
    }
}

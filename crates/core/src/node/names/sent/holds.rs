//! Which of this node's pins and retries have gone into the post.
//!
//! A restore may take one that then survives only in a letter. The restore of a recent backup looks like a
//! restart to every other node, but it does not reach the list.

use crate::ids::{NodeId, PackId, StartId};
use crate::io::mail::MailEffect;
use crate::io::{Effect, Write};
use crate::ledger::runs::Shared;
use crate::ledger::values::Latest;
use crate::ledger::{Shard, ShardKey};
use crate::node::names::NamesMut;
use crate::record::Record;

/// The holds' numbers are listed under this id, which no start has.
const HOLDS: StartId = StartId { node: NodeId(u16::MAX - 1), nonce: [0; 6] };

impl NamesMut<'_> {
    pub(super) fn list_posted_holds(&mut self) {
        let is_letter = |it: &Effect| matches!(it, Effect::Mail(MailEffect::Post(..)));
        if self.cx.step.effects.iter().any(is_letter)
            && let Some(seq) = self.cx.ledger.last_hold(ShardKey::HoldsAnnounced(self.cx.me))
            && self.names.sent.offers.insert(PackId { start: HOLDS, seq })
        {
            self.cx.write(Write::Put(Record::Sent(PackId { start: HOLDS, seq }, 1)));
        }
    }

    /// Call at a start.
    pub(super) fn miss_posted_holds(&mut self) {
        let key = ShardKey::HoldsAnnounced(self.cx.me);
        let listed = self.names.sent.offers.runs().filter(|(start, _)| *start == HOLDS);
        let last = listed.map(|(_, seqs)| seqs.end - 1).max();
        if let Some(revision) = last.filter(|_| last > self.cx.ledger.last_hold(key)) {
            self.cx.note_lost_disk();
            // Or each later start would find the same loss, and wait anew.
            self.cx.ledger.add(key, Shard::LastHold(Shared::new(Latest { revision, value: () })));
        }
    }
}

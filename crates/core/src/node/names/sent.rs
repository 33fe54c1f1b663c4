//! Knowing whether this node's disk has lost names of its own.
//!
//! Before a pack of its raw data is first offered to a peer, the driver notes the id in a place that
//! outlives a wipe or a restore. A pack that is noted there, and is neither on the shelf nor in the
//! book, is *missing*. So is one that a peer tells of. Its holders publish its [roll](super::rolls),
//! and a seal waits for that. If no holder is known, the seal waits until sweeps show that there is
//! none. It waits for no absent node for longer than the fleet's `silence`.

use crate::fleet::Role;
use crate::ids::{NodeId, PackId, StartId};
use crate::io::{Effect, Write};
use crate::node::access::{Lookup, NamesMut};
use crate::record::{Missing, Record};
use crate::sync::sweeps::Ticket;
use crate::time::Millis;
use crate::vault::PackSet;

#[derive(Debug, Default)]
pub struct Sent {
    packs: PackSet,
    has_sign_of_use: bool,
    missing: PackSet,
    since: Millis,
    /// The same on the local clock, or 0 if that was before this start.
    noticed_at: Millis,
    /// For the sweeps that a seal has asked for since then.
    ticket: Option<Ticket>,
}

/// No pack has this id. A lander or archive lists it once it stores anything, so that it can later tell
/// a wiped disk from a new one.
fn sign_of_use(node: NodeId) -> PackId {
    PackId { start: StartId { node, nonce: [0; 6] }, seq: u32::MAX - 1 }
}

impl Lookup<'_> {
    /// Whether a pack of this node's has left the shelf without any other node having had it.
    pub(super) fn is_lost_unsent(self, pack: PackId) -> bool {
        let (me, cell) = (self.cx.me, self.cx.ledger.pack(pack));
        // One that was still open has no tokens.
        let had_no_keeper = cell.map_or(pack.start == self.cx.start, |cell| {
            !cell.released && cell.top.iter().all(|token| token.node == me)
        });
        pack.start.node == me
            && !self.names.sent.packs.contains(pack)
            && !self.storage.shelf().has(pack)
            && had_no_keeper
    }
}

impl NamesMut<'_> {
    /// Call at the end of each step.
    pub fn note_offers(&mut self) {
        if !self.names.sent.has_sign_of_use
            && self.cx.spec().role > Role::Rover
            && self.storage.shelf().used_bytes > 0
        {
            self.names.sent.has_sign_of_use = true;
            self.cx.write(Write::Put(Record::Sent(sign_of_use(self.cx.me), 1)));
        }
        for pack in self.cx.step.effects.iter().flat_map(Effect::consigned) {
            if pack.start.node == self.cx.me
                && self.storage.shelf().get(pack).is_some_and(|it| it.manifest.raw().count() > 0)
                && self.names.sent.packs.insert(pack)
            {
                self.cx.step.writes.push(Write::Put(Record::Sent(pack, 1)));
            }
        }
    }

    pub fn load_sent(&mut self, first @ PackId { start, seq }: PackId, count: u32) {
        if first == sign_of_use(self.cx.me) {
            self.names.sent.has_sign_of_use = true;
            self.storage.note_earlier_use();
        } else if start.node == self.cx.me && count > 0 {
            self.names.sent.packs.insert_run(start, seq..seq.saturating_add(count));
        }
    }

    pub fn load_missing(&mut self, Missing { packs, since }: Missing) {
        for (start, seqs) in packs {
            self.names.sent.missing.insert_run(start, seqs);
        }
        self.names.sent.since = since;
    }

    /// Call once a start has its shelf and its book.
    pub fn find_missing(&mut self) {
        self.note_missing(self.names.sent.packs.iter().collect());
    }

    /// Takes packs of this node's own.
    pub(super) fn note_missing(&mut self, packs: Vec<PackId>) {
        let (sent, mut has_news) = (&mut self.names.sent, false);
        for pack in packs {
            if !self.storage.shelf().has(pack) && !self.cx.book.has(pack) {
                has_news |= sent.missing.insert(pack);
            }
        }
        if has_news {
            (sent.since, sent.noticed_at) = (self.cx.mission_time(), self.cx.now);
            sent.ticket = None;
            let missing = Missing { packs: sent.missing.runs().collect(), since: sent.since };
            self.cx.write(Write::Put(Record::Missing(missing)));
        }
    }

    /// Why this node may not know all that was put on it.
    pub(super) fn doubt_of_own_names(&mut self) -> Option<String> {
        let (cx, sent) = (&*self.cx, &self.names.sent);
        if !cx.caught_up() {
            return Some(
                "this node has met no other since it started, so its disk may be old".into(),
            );
        }
        let waited = (cx.now - sent.noticed_at).max(cx.sure_time().saturating_sub(sent.since));
        // A keeper that is silent only because this node is cut off will tell, and the list is known to be short.
        let is_given_up =
            |it| cx.is_retired(it) || waited >= cx.fleet.silence && cx.suspects.is_gone(it);
        let (mut untold, mut keeper) = (Vec::new(), None);
        for pack in sent.missing.iter() {
            let cell = cx.ledger.pack(pack);
            let is_told = self.names.rolls.is_public(pack) || self.storage.shelf().has(pack);
            if is_told || cell.is_some_and(|cell| !cell.may_hold_raw()) {
                continue;
            }
            let mut keepers = cell.into_iter().flat_map(|cell| cell.keepers());
            let may_tell = |&it: &_| it != cx.me && cx.fleet.contains(it) && !is_given_up(it);
            keeper = keeper.or(keepers.find(may_tell));
            untold.push(pack);
        }
        // Only a pack that was offered can have a holder of which nothing is known.
        let may_be_held = untold.iter().any(|&pack| sent.packs.contains(pack));
        // A pack whose tokens were no news, or have not come, has yet to be asked about.
        self.cx.ledger.forget_packs(&untold);
        self.cx.push_soon();
        if let Some(keeper) = keeper {
            let keeper = &self.cx.fleet.node(keeper).name;
            return Some(format!(
                "this node's disk has lost data, and {keeper} has yet to tell it the names"
            ));
        } else if !may_be_held || waited >= self.cx.fleet.silence {
            return None;
        }
        let sweeps = &mut self.cx.sync.sweeps;
        let ticket = *self.names.sent.ticket.get_or_insert_with(|| sweeps.ask());
        let cause =
            "this node's disk has lost data, and not every node has said whether it has some";
        (!sweeps.has_passed(ticket)).then(|| cause.into())
    }
}
